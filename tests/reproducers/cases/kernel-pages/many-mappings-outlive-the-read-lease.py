"""A mount that is cut off has taken the pages of all its files away by the time that another mount's close returns, even if they are thousands."""
import ctypes
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

FILES = 4000
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def is_cached(address):
    state = ctypes.create_string_buffer(1)
    assert libc.mincore(address, ctypes.c_size_t(1), state) == 0
    return state.raw[0] & 1


def run(rig):
    rig.start(latency="1")
    a, b = rig.mount("a"), rig.mount("b")
    names = list(map(str, range(FILES)))
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: (a / name).write_bytes(b"old"), names))
    addresses = []
    for name in names:
        with open(b / name, "rb") as file:
            addresses.append(ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))))
        assert ctypes.string_at(addresses[-1], 3) == b"old"
    with open(a / names[-1], "r+b") as other:
        rig.cut("b")
        other.write(b"new")
    left = sum(map(is_cached, addresses))
    rig.heal("b")
    rig.expect(left == 0, f"{left} files still had their pages")
