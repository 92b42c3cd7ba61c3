"""A user with two mounts keeps any amount of data under a quota, in files that are open on one mount and were removed on the other.

Only the mount that removes a file, and those that write to it afterwards, charge for its bytes. A reservation is one sum for each mount, so
if readers charged too, a file would count once for each of them, and writes that fit would be refused. A fix needs reservations that name the file.
"""
import contextlib
import os
import time

QUOTA, SIZE = 20_000_000, 15_000_000


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    held = []
    for _ in range(4):
        with contextlib.suppress(OSError):
            (a / "file").write_bytes(os.urandom(SIZE))
            held.append(open(b / "file", "rb"))
        (a / "file").unlink()
        time.sleep(2)
    kept = sum(len(file.read()) for file in held)
    assert kept >= SIZE
    rig.expect(kept <= QUOTA + (1 << 20), f"{kept} bytes can be read under a quota of {QUOTA}")
