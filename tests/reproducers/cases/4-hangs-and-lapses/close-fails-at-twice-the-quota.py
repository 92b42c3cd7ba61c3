"""A close fails with EIO for the quota's sake, though its writes were accepted, if another mount has moved the file's bytes meanwhile.

Both mounts have then used the room of the old bytes, and neither could know it when it wrote. The later commit is refused only if the volume
would pass twice its limit. Otherwise two mounts could double a file without end (quota-evaded-by-merging-rewrites).
"""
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
