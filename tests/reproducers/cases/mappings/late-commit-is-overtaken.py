"""The commit of a last unmapping is awaited on a mount that has the file open already, or that joined after the stores were written back.

Nobody waits for a mapping that is still there, nor for long if its mount has died.
"""
import ctypes
import mmap
import os
import time

SIZE = 8 << 20
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def store(path):
    """Leaves a mapping without a descriptor, whose stores have been written back. Returns how to unmap it."""
    fd = os.open(path, os.O_RDWR)
    pages = ctypes.c_void_p(libc.mmap(None, SIZE + 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0))
    os.close(fd)
    ctypes.memset(pages, ord("n"), SIZE)
    libc.munmap(ctypes.c_void_p(pages.value + SIZE), 4096)
    return lambda: libc.munmap(pages, SIZE)


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    for name in "open", "joined", "died":
        (a / name).write_bytes(b"o" * SIZE)

    with open(b / "open", "rb", 0) as file:
        unmap = store(a / "open")
        assert file.read(1) == b"o"
        unmap()
        rig.expect(file.read(1) == b"n", "a descriptor that was open read the old bytes")

    unmap = store(a / "joined")
    c = rig.mount("c")
    assert (c / "joined").read_bytes()[:1] == b"o"
    unmap()
    rig.expect((c / "joined").read_bytes()[:1] == b"n", "a mount that had just joined read the old bytes")

    store(a / "died")
    rig.kill("a")
    began = time.monotonic()
    assert (b / "died").read_bytes()[:1] == b"o"
    rig.expect(time.monotonic() - began < 10, "a read waited for a dead mount's commit")
