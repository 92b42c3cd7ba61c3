"""A file that is open on one mount counts against the quota, even once another mount has removed it."""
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
