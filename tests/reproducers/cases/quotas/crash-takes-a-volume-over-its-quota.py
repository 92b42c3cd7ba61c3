"""A crash brings back the bytes of a truncation that was not committed, so their room must not have gone to another file."""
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
