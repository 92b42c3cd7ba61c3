"""The close of an accepted write succeeds, even if another mount has moved the file's bytes meanwhile and both are kept."""
import contextlib
import os

QUOTA, SIZE = 4 << 20, 3 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(bytes(SIZE))
    for _ in range(2):
        size = (a / "file").stat().st_size
        held = [os.open(mount / "file", os.O_WRONLY) for mount in (a, b)]
        with contextlib.suppress(OSError):
            os.write(held[0], bytes(size))
            os.ftruncate(held[1], 0)
            os.pwrite(held[1], bytes(size), size)
        for descriptor in reversed(held):
            try:
                os.close(descriptor)
            except OSError as error:
                rig.expect(False, f"the close of an accepted write gave: {error.strerror}")
