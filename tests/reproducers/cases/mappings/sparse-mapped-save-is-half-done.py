"""A program sets a file's size and stores one byte to each of 100,000 pages. Other mounts see nothing of that before it is closed or synced."""
import mmap
import os

PAGES = 100_000


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    file = os.open(a / "file", os.O_RDWR)
    os.ftruncate(file, PAGES * 4096)
    pages = mmap.mmap(file, 0)
    for start in range(0, len(pages), 1 << 20):
        pages[start:start + (1 << 20):4096] = b"m" * len(range(start, len(pages), 4096)[:256])
        os.pread(file, 1 << 20, start)  # This has the pages written back, as the kernel would in time.
    os.fsync(os.open(a, os.O_RDONLY))
    size = (b / "file").stat().st_size
    rig.expect(size == 3, f"another mount sees {size} bytes")
