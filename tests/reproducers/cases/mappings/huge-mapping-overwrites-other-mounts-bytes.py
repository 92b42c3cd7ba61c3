"""A store to a page never puts back what another mount has written to the rest of it, even after 2.5 GiB of the mapping have been read.

The store is kept too.
"""
import mmap
import os

MIB = 1 << 20
SIZE = 2560 * MIB


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * 70 * MIB)
    os.truncate(a / "file", SIZE)
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    pages = mmap.mmap(here, 0)
    for at in range(0, SIZE, 1 << 16):
        pages[at]
    at = SIZE - MIB
    pages[at] = ord("m")
    os.pwrite(there, b"w", at + 1), os.fsync(there)
    pages.flush()
    found = os.pread(there, 2, at)
    rig.expect(found == b"mw", f"the file has {found}")
