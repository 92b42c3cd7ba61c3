"""A mapping that outlives its descriptor, so that its stores are left to a release to commit."""
import ctypes
import mmap
import os
import threading

SIZE = 8 << 20
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def store(path, is_written_back=True):
    """Fills the file with "n" and random bytes, through a mapping that has no descriptor. Returns how to unmap it."""
    fd = os.open(path, os.O_RDWR)
    pages = ctypes.c_void_p(libc.mmap(None, SIZE + 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0))
    os.close(fd)
    ctypes.memmove(pages, b"n" + os.urandom(SIZE - 1), SIZE)
    if is_written_back:
        libc.munmap(ctypes.c_void_p(pages.value + SIZE), 4096)
    return lambda: libc.munmap(pages, SIZE + (0 if is_written_back else 4096))


def first_byte(path):
    with open(path, "rb", 0) as file:
        return file.read(1)


def hold_uploads(rig):
    """An environment whose large PUTs wait while the event that comes with it is clear, as on a slow link."""
    go = threading.Event()
    go.set()

    def hook(method, path, headers, forward):
        if method == "PUT" and int(headers.get("Content-Length", 0)) > 1 << 20:
            go.wait()
        return forward()

    return rig.proxy(hook), go
