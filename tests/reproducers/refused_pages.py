"""Stores through a mapping do not fit the quota, while a second descriptor has the file open."""
import ctypes
import mmap
import os

SIZE = 8 << 20

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error


def read_beside_refused_pages(rig, flags):
    """Expects that the writer gets the error, and that a descriptor which was opened with `flags` and has only read does not."""
    rig.start("--quota", "4MiB", latency="5")
    a = rig.mount("a")
    for reads in False, True:
        writer = os.open(a / "file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(writer, SIZE), os.fsync(writer)
        reader = os.open(a / "file", flags)
        address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, writer, 0)
        ctypes.memset(address, 1, SIZE)
        libc.munmap(ctypes.c_void_p(address), SIZE)
        error = reads and fails(os.read, reader, 1) or fails(os.close, reader)
        rig.expect(not error, f"a descriptor that has only read has had {error}")
        rig.expect(fails(os.close, writer), "the writer's close succeeded")
        os.unlink(a / "file")
