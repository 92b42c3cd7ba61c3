"""A copy with O_TRUNC that skips a file's holes, beside another mount's rewrite whose truncation is synced, cannot add to the file for ever."""
import contextlib
import os

QUOTA, SIZE, FAR = 4 << 20, 3 << 20, 1 << 30


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a") / "file", rig.mount("b") / "file"
    with open(a, "wb") as file:
        os.pwrite(file.fileno(), bytes(SIZE), FAR)
    for _ in range(8):
        used = a.stat().st_blocks * 512
        far, near = (os.open(path, os.O_WRONLY | os.O_TRUNC) for path in (a, b))
        with contextlib.suppress(OSError):
            os.pwrite(far, bytes(SIZE), FAR)
        os.fsync(near)
        with contextlib.suppress(OSError):
            os.pwrite(near, bytes(used), 0)
        os.close(far), os.close(near)
        used = b.stat().st_blocks * 512
        # The last race begins at no more than twice the limit.
        if not rig.expect(used <= 4 * QUOTA, f"{used} bytes are stored under a quota of {QUOTA}"):
            break
