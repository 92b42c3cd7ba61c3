"""A shell's `>` frees no room for as long as its descriptor stays open, so writes can get EDQUOT on a volume of empty files.

That room is promised to the rewrite, as rewrite-finds-its-room-taken requires (journal/bugs/rewrite-finds-its-room-taken.md).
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
