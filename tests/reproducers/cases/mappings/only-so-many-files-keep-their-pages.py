"""Of 9,000 mapped files, no more have pages than the sentinel can take away in time. The rest keep their bytes and their stores.

It stands in for `many-mappings-show-old-bytes`, which is too large for every run.
"""
import ctypes
import mmap

TIMEOUT = 400
FILES, PAGED_MAX = 9000, 8192
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def is_cached(address):
    state = ctypes.create_string_buffer(1)
    assert libc.mincore(address, ctypes.c_size_t(1), state) == 0
    return state.raw[0] & 1


def run(rig):
    rig.start(latency="1")
    a, addresses = rig.mount("a"), []
    rig.tarn("batch", a, "--", "python3", "-c", f"for n in range({FILES}): open(f'{a}/{{n}}', 'w').write('old')", check=True, timeout=300)
    with open(a / "0", "r+b") as first, mmap.mmap(first.fileno(), 0) as pages:
        pages[:] = b"new"
        for name in map(str, range(1, FILES)):
            with open(a / name, "rb") as file:
                addresses.append(ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))))
            assert ctypes.string_at(addresses[-1], 3) == b"old"
        paged = sum(map(is_cached, addresses))
        rig.expect(paged <= PAGED_MAX, f"{paged} files have pages")
        rig.expect(all(ctypes.string_at(it, 3) == b"old" for it in addresses), "a mapping shows other bytes")
    rig.expect((a / "0").read_bytes() == b"new", "the first file's store is lost")
