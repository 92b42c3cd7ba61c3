"""A mount stalls just as a closed file is unmapped, and another then stores to other bytes of the same page. Both keep their bytes.

The other's commit holds the whole page, so the late commit must neither give way to it nor be refused.
"""
import ctypes
import mmap
import os
import threading

from late_mappings import libc

PAGE = 4096


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"o" * PAGE)
    fd = os.open(a / "file", os.O_RDWR)
    pages = ctypes.c_void_p(libc.mmap(None, 2 * PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0))
    os.close(fd)
    ctypes.memmove(pages, b"a", 1)
    # Unmapping any part has the stores written back, so the last unmapping does not wait for the daemon.
    libc.munmap(ctypes.c_void_p(pages.value + PAGE), PAGE)
    rig.pause("a")
    resuming = threading.Timer(8, rig.resume, ["a"])  # The other's sync waits for it.
    resuming.start()
    libc.munmap(pages, PAGE)
    with open(b / "file", "r+b") as file, mmap.mmap(file.fileno(), PAGE) as other:
        other[1:2] = b"b"
        os.fsync(file.fileno())
    resuming.join()
    (a / "stamp").write_text("done")
    found = (b / "file").read_bytes()[:3]
    rig.expect(found == b"abo", f"the file begins with {found}")
