"""A crash brings back the bytes of a truncation that was not committed, though their room has gone to another file.

truncation-frees-no-quota-until-close needs that room to be free, and full-quota-commits-a-slow-save needs those bytes (journal/bugs/rewrite-finds-its-room-taken.md).
"""
import contextlib
import os
import time

QUOTA, SIZE = 10 << 20, 8 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (b / "file").write_bytes(bytes(SIZE))
    os.ftruncate(os.open(b / "file", os.O_WRONLY), 0)
    time.sleep(2)
    with contextlib.suppress(OSError):
        (a / "other").write_bytes(bytes(SIZE))
    rig.kill("b")
    used = sum(path.stat().st_size for path in a.iterdir())
    rig.expect(used <= QUOTA + (1 << 20), f"{used} bytes are stored under a quota of {QUOTA}")
