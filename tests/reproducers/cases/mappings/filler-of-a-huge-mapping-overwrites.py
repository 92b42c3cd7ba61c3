"""A file is shortened, and a mapping scatters stores over 128 MiB of it, which is more than filler is tracked for. Another mount then syncs a byte
in the last page. That byte stays, though the commit may fail. If the byte is in the first page, both sides stay.
"""
import mmap
import os

SIZE = 128 << 20


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    for at in 1, SIZE - 2:
        (a / str(at)).write_bytes(b"." * (SIZE + 1))
        here, there = os.open(a / str(at), os.O_RDWR), os.open(b / str(at), os.O_RDWR)
        os.ftruncate(here, SIZE)
        pages = mmap.mmap(here, 0)
        pages[::64] = b"m" * (SIZE // 64)
        os.pread(here, SIZE, 0)  # This has the pages written back.
        os.pwrite(there, b"w", at), os.fsync(there)
        try:
            pages.flush()
            rig.expect(os.pread(there, SIZE, 0).count(b"m") == SIZE // 64, "stores that were synced are gone")
        except OSError as error:
            rig.expect(at != 1, f"a byte in the first page failed the commit with {error}")
        rig.expect(os.pread(there, 1, at) == b"w", f"the other mount's byte at {at} is gone")
