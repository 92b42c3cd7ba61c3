"""Truncations free no more than one quota's worth of room in all, for as long as their descriptors stay open. Writes then get EDQUOT.

Each of those files may be filled again, and without that bound no quota would hold (journal/bugs/rewrite-finds-its-room-taken.md).
"""
import os

QUOTA, SIZE = 10 << 20, 8 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a = rig.mount("a")
    for number in range(3):
        try:
            (a / str(number)).write_bytes(bytes(SIZE))
        except OSError as error:
            return rig.expect(False, f"with {number} files emptied and open, and no others: {error.strerror}")
        os.close(os.dup(os.open(a / str(number), os.O_WRONLY | os.O_TRUNC)))
