"""A large synchronous `write` stops at a bad address, and the next has the same arguments. That one writes its own bytes, and all of them.

The address is bad from the start, or goes bad while the call is being saved.
"""
import ctypes
import mmap
import os
import threading

MIB = 1 << 20
SIZE = 4 * MIB
libc = ctypes.CDLL(None)


def run(rig):
    rig.start(latency="300")
    b, a = rig.mount("b"), rig.mount("a")
    buffer = mmap.mmap(-1, SIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    protect = lambda access: libc.mprotect(ctypes.c_void_p(address + 2 * MIB), 4096, access)
    write = lambda file: libc.write(file, ctypes.c_void_p(address), ctypes.c_size_t(SIZE))
    for name, delay in ("early", 0), ("late", 0.2):
        file = os.open(a / name, os.O_RDWR | os.O_SYNC | os.O_CREAT)
        buffer[:] = first = os.urandom(SIZE)
        (spoiler := threading.Timer(delay, protect, [0])).start()
        if not delay:
            spoiler.join()
        count = write(file)
        spoiler.join(), protect(mmap.PROT_READ | mmap.PROT_WRITE)
        buffer[:] = second = os.urandom(SIZE)
        written = write(file)
        rig.expect(written == SIZE, f"{name}: the second call returned {written}")
        rig.expect((b / name).read_bytes() == first[:count] + second[:max(written, 0)], f"{name}: the file is not what its calls had written")
