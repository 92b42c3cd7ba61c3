"""Two mounts that each empty a file with holes, and write to its first bytes and to where its data lay, cannot add to it for ever."""
import contextlib
import ctypes
import os

QUOTA, SIZE, FAR, PUNCH_HOLE = 4 << 20, 3 << 20, 1 << 30, 3
libc = ctypes.CDLL(None)


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a") / "file", rig.mount("b") / "file"
    with open(a, "wb") as file:
        os.pwrite(file.fileno(), bytes(SIZE), FAR)
    for _ in range(8):
        used = a.stat().st_blocks * 512
        far, near = (os.open(path, os.O_WRONLY) for path in (a, b))
        assert libc.fallocate(far, PUNCH_HOLE, ctypes.c_long(FAR), ctypes.c_long(SIZE)) == 0
        with contextlib.suppress(OSError):
            os.pwrite(far, bytes(SIZE), FAR)
        with contextlib.suppress(OSError):
            os.ftruncate(near, 0)
            os.pwrite(near, bytes(used), 0)
        os.close(far), os.close(near)
        used = b.stat().st_blocks * 512
        # The last race begins at no more than twice the limit.
        if not rig.expect(used <= 4 * QUOTA, f"{used} bytes are stored under a quota of {QUOTA}"):
            break
