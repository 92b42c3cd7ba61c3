"""Two mounts that each rewrite a file with no more than it holds, but so that both are kept, cannot double it again and again."""
import contextlib
import os

QUOTA, SIZE = 4 << 20, 3 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(bytes(SIZE))
    for _ in range(3):
        size = (a / "file").stat().st_size
        held = [os.open(mount / "file", os.O_WRONLY) for mount in (a, b)]
        with contextlib.suppress(OSError):
            os.write(held[0], bytes(size))
            os.ftruncate(held[1], 0)
            os.pwrite(held[1], bytes(size), size)
        for descriptor in reversed(held):
            with contextlib.suppress(OSError):
                os.close(descriptor)
    used = (b / "file").stat().st_blocks * 512
    rig.expect(SIZE <= used <= 2 * QUOTA, f"{used} bytes are stored under a quota of {QUOTA}")
