"""Bytes that another mount has appended and synced survive when this mount extends the file in any way, and then stores into their page through a
mapping, before or behind them. That holds whether the page was read before the append's commit or after it.
"""
import ctypes
import itertools
import os

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
EXTENDERS = {
    "ftruncate": (os.O_RDWR, lambda file: os.ftruncate(file, 8192)),
    "fallocate": (os.O_RDWR, lambda file: os.posix_fallocate(file, 0, 8192)),
    "a write": (os.O_RDWR, lambda file: os.pwrite(file, b"z", 8191)),
    "a synchronous write": (os.O_WRONLY | os.O_SYNC, lambda file: os.pwrite(file, b"z", 8191)),
    "fchmod": (os.O_RDWR, lambda file: os.fchmod(file, 0o600)),
}


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for (how, (flags, extend)), read, stored, round in itertools.product(EXTENDERS.items(), ["before", "after"], [0, 300], range(3)):
        name = f"{how} {read} {stored} {round}"
        (a / name).write_bytes(b"h" * 100)
        log, file, extender = os.open(a / name, os.O_RDWR | os.O_APPEND), os.open(b / name, os.O_RDWR), os.open(b / name, flags)
        page = libc.mmap(None, 4096, 3, 1, file, 0)
        if read == "before":
            ctypes.string_at(page, 1)
        os.write(log, b"A" * 100)
        os.pread(log, 100, 100)  # This commits the append.
        ctypes.memset(page + 1, ord("H"), 1)
        extend(extender)
        ctypes.memset(page + stored, ord("H"), 1)
        os.fsync(log)
        os.fsync(file)
        left = (a / name).read_bytes().count(b"A")
        rig.expect(left == 100, f"after {how} and a store at {stored} into a page that was read {read} the append, {left} of 100 bytes are left")
