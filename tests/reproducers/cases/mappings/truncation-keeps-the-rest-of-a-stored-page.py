"""A truncation can leave up to a page of the bytes that it removed, if another mount stores to the page in which it cuts, and commits first.

Cause: a truncation keeps what others write after the call. A mapped page is committed whole, and nothing in the store tells its stores from its filler.
Possible fix: mark filler in the format, or commit only the stores of a file that another mount has open for writing.
"""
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
