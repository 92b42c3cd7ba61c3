"""A rewrite with O_TRUNC that appends, beside another mount's overwrite, cannot double a file again and again."""
import contextlib
import os

QUOTA, SIZE = 4 << 20, 3 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a") / "file", rig.mount("b") / "file"
    a.write_bytes(bytes(SIZE))
    for _ in range(4):
        size = a.stat().st_size
        overwriter = os.open(a, os.O_WRONLY)
        with contextlib.suppress(OSError):
            os.write(overwriter, bytes(size))
        rewriter = os.open(b, os.O_WRONLY | os.O_TRUNC | os.O_APPEND)
        os.fsync(rewriter)
        with contextlib.suppress(OSError):
            os.write(rewriter, bytes(size))
        os.close(overwriter), os.close(rewriter)
        used = b.stat().st_blocks * 512
        # The last doubling begins at no more than twice the limit.
        rig.expect(used <= 4 * QUOTA, f"{used} bytes are stored under a quota of {QUOTA}")
