"""Another mount sees half of a rewrite, and a crash leaves it so, if the rewriter stores through a mapping and another program on its mount
opens the file for writing and closes it without writing. A rewrite by `write` is the control.

That close has the kernel write the dirty pages back. They count as the writes of every handle that can write, so the close commits them, and the
staged truncation with them. A fix might let such pages count only for handles that were open when the file's pages were last read.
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
