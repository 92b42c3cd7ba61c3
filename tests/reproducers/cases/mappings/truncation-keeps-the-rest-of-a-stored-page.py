"""A truncation leaves none of the bytes that it removed, even if another mount stores to the page in which it cuts, and syncs first."""
import mmap
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * 8192)
    cutter, storer = (os.open(mount / "file", os.O_RDWR) for mount in (a, b))
    os.ftruncate(cutter, 1000)
    with mmap.mmap(storer, 0) as pages:
        pages[0:900:3] = b"x" * 300
        pages.flush()
    os.close(cutter)
    size = os.stat(b / "file").st_size
    rig.expect(size == 1000, f"a file that was cut at 1000 bytes, beyond every store, has {size}")
