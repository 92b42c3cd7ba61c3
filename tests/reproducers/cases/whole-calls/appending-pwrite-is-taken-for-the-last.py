"""A large synchronous `pwrite` to a descriptor with `O_APPEND` stops at an address that another thread has spoilt meanwhile. The next call has the same arguments.
It writes its own bytes, and all of them.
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
    file = os.open(a / "file", os.O_WRONLY | os.O_APPEND | os.O_SYNC | os.O_CREAT)
    # This call uses all six registers, so that nothing tells one from the next.
    vector = (ctypes.c_size_t * 2)(address, SIZE)
    write = lambda: libc.pwritev2(file, vector, 1, ctypes.c_long(0), 0)
    (spoiler := threading.Timer(0.2, protect, [0])).start()
    write()
    spoiler.join(), protect(mmap.PROT_READ | mmap.PROT_WRITE)
    buffer[:] = second = os.urandom(SIZE)
    written = write()
    rig.expect(written == SIZE and (b / "file").read_bytes().endswith(second), f"the second call returned {written}, and the file does not end with its bytes")
