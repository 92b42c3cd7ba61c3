"""A mapping that outlives its descriptor, so that no close follows its stores."""
import ctypes
import threading

from lock_files import start

SIZE = 8 << 20
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
# Each lives until the case ends, so that its exit unmaps nothing.
MAPPERS = []
MAPPER = f"""
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fd = os.open(sys.argv[1], os.O_RDWR)
pages = ctypes.c_void_p(libc.mmap(None, {SIZE} + 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, 0))
os.close(fd)
ctypes.memmove(pages, b"n" + os.urandom({SIZE} - 1), {SIZE})
if sys.argv[2] == "True":
    libc.munmap(ctypes.c_void_p(pages.value + {SIZE}), 4096)
print(flush=True), input()
libc.munmap(pages, {SIZE} + (0 if sys.argv[2] == "True" else 4096))
print(flush=True), input()
"""


def store(path, is_written_back=True):
    """Fills the file with "n" and random bytes, through a mapping that has no descriptor. Returns how to unmap it.

    The mapping is in a process of its own, since no other thread can get memory while `munmap` waits.
    """
    mapper = start(MAPPER, path, is_written_back)
    MAPPERS.append(mapper)

    def unmap():
        mapper.stdin.write(b"\n")
        assert mapper.stdout.readline()

    return unmap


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
