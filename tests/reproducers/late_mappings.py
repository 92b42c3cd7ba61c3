"""A mapping that outlives its descriptor, so that no close follows its stores."""
import ctypes
import mmap
import os
import threading
import time

from lock_files import start

SIZE, MAP_FIXED = 8 << 20, 0x10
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


def unmap_amid_a_write(rig, is_written_back, prefix=()):
    """Expects that another mount reads the stores after an unmapping that comes while a `write` to their file is half-way through."""
    rig.start()
    ready = 1 << 20
    b, a = rig.mount("b"), rig.mount("a", prefix=prefix)
    unmaps = {}
    for name in "control", "written":
        (a / name).write_bytes(b"o" * SIZE)
        unmaps[name] = store(a / name, is_written_back)
    rig.tarn("create", "s3://b/slow", check=True)
    page = rig.mount("slow", url="s3://b/slow") / "page"
    page.write_bytes(bytes(4096))
    buffer = libc.mmap(None, ready + 4096, mmap.PROT_READ, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    libc.mmap(ctypes.c_void_p(buffer + ready), 4096, mmap.PROT_READ, mmap.MAP_PRIVATE | MAP_FIXED, os.open(page, os.O_RDONLY), 0)
    rig.pause("slow")
    for name, unmap in unmaps.items():
        log = os.open(a / name, os.O_WRONLY | os.O_APPEND)
        if name == "written":
            threading.Thread(target=libc.write, args=[log, ctypes.c_void_p(buffer), ready + 4096], daemon=True).start()
            time.sleep(0.5)
        unmap()
        is_fresh = first_byte(b / name) == b"n"
        assert name != "control" or is_fresh, "the control failed"
        rig.expect(is_fresh, "another mount read the old bytes after the unmapping")
    rig.resume("slow")
