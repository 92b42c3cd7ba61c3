"""A file is emptied and extended. Another mount writes and syncs a byte, this mount stores beside it through a mapping, and the other mount punches its byte out again.
The commit of the stores keeps the hole.
"""
import ctypes
import mmap
import os

PUNCH_HOLE = 3  # With FALLOC_FL_KEEP_SIZE.


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"....")
    there = os.open(b / "file", os.O_RDWR)
    here = os.open(a / "file", os.O_RDWR | os.O_TRUNC)
    os.ftruncate(here, 4)
    os.pwrite(there, b"w", 2), os.fsync(there)
    pages = mmap.mmap(here, 0)
    pages[0] = ord("m")
    os.pread(here, 4, 0)  # This has the page written back.
    assert ctypes.CDLL(None).fallocate(there, PUNCH_HOLE, ctypes.c_long(2), ctypes.c_long(1)) == 0
    os.fsync(there)
    pages.flush()
    found = os.pread(there, 4, 0)
    rig.expect(found == b"m\0\0\0", f"the file has {found}")
