"""However many separate stores a mapping makes to a file that has been shortened, they replace nothing that another mount writes between them."""
import mmap
import os

SIZE = 1 << 20


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * (SIZE + 1))
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    os.ftruncate(here, SIZE)
    pages = mmap.mmap(here, 0)
    pages[::2] = b"m" * (SIZE // 2)
    os.pread(here, SIZE, 0)  # This has the pages written back.
    wanted = bytearray(b"m." * (SIZE // 2))
    for at in range(1, SIZE, 4000):
        os.pwrite(there, b"w", at)
        wanted[at] = ord("w")
    os.fsync(there)
    pages.flush()
    found = (b / "file").read_bytes()
    rig.expect(found == wanted, f"the file has {found.count(b'w')} of the other mount's {wanted.count(b'w')} bytes, and {found.count(b'm')} stores")
