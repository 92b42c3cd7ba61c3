"""A rewrite through a mapping stays uncommitted if another program on its mount opens the file for writing and closes it without writing.

That close has the kernel write the dirty pages back, but cannot have stored to them. A rewrite by `write` is the control.
"""
import ctypes
import os

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
SIZE = 8192
OLD = b"o" * SIZE


def write(file):
    os.write(file, b"half")


def store(file):
    ctypes.memmove(libc.mmap(None, ctypes.c_size_t(SIZE), 3, 1, file, ctypes.c_long(0)), b"half", 4)


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    for begin in write, store:
        name = begin.__name__
        (a / name).write_bytes(OLD)
        file = os.open(a / name, os.O_RDWR | os.O_TRUNC)
        os.ftruncate(file, SIZE)
        begin(file)
        os.close(os.open(a / name, os.O_RDWR))
        seen = (b / name).read_bytes()
        rig.expect(seen == OLD, f"{name}: before the rewriter's close, another mount reads {seen[:8]}")
    rig.kill("a")
    for name in "write", "store":
        rig.expect((b / name).read_bytes() == OLD, f"{name}: a crash left half of the rewrite")
