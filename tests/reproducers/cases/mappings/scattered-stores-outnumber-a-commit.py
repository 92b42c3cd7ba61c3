"""A file is shortened, and a mapping stores to every other byte of 1 MiB. Before that is committed, another mount writes and syncs that whole range.
Its bytes between the stores stay.
"""
import mmap
import os

SIZE = 1 << 20


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * (SIZE + 1))
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    os.ftruncate(here, SIZE)
    pages = mmap.mmap(here, 0)
    pages[::2] = b"m" * (SIZE // 2)
    os.pread(here, SIZE, 0)  # This has the pages written back.
    os.pwrite(there, b"w" * SIZE, 0), os.fsync(there)
    pages.flush()
    found = (b / "file").read_bytes()
    rig.expect(b"." not in found, f"the file has {found.count(b'.')} of the bytes that the other mount had replaced")
