"""A mapping's stores and another mount's writes and holes all stay, however finely they are mixed, and reads show what the commit then stores.

The stores are many enough for the commit to copy the other mount's bytes between them. Some files are shortened or emptied first.
"""
import ctypes
import mmap
import os
import random

SIZE = 1 << 20
PUNCH_HOLE_AND_KEEP_SIZE = 3


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    for seed in range(12):
        chance, name = random.Random(seed), str(seed)
        expected, stores = bytearray(b"." * SIZE), []
        (a / name).write_bytes(expected)
        here, there = os.open(a / name, os.O_RDWR), os.open(b / name, os.O_RDWR)
        if (kept := [SIZE, SIZE // 2, 0][seed % 3]) < SIZE:
            os.ftruncate(here, kept), os.ftruncate(here, SIZE)
            expected[kept:] = bytes(SIZE - kept)
        pages = mmap.mmap(here, 0)
        for step in range(12):
            start, end = sorted(chance.sample(range(SIZE), 2))
            match chance.choice(["store", "store", "write", "write", "hole"]):
                case "store":
                    where = slice(start, end, chance.choice([2, 3, 17, 5000]))
                    stores.append((where, bytes([200 + step]) * len(expected[where])))
                    pages[where] = stores[-1][1]
                case "write":
                    expected[start:end] = bytes([65 + step]) * (end - start)
                    os.pwrite(there, expected[start:end], start), os.fsync(there)
                case "hole":
                    expected[start:end] = bytes(end - start)
                    assert ctypes.CDLL(None).fallocate(there, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(start), ctypes.c_long(end - start)) == 0
                    os.fsync(there)
            for where, data in stores:
                expected[where] = data
            if step % 3 == 2 and not rig.expect(os.pread(here, SIZE, 0) == expected, f"seed {seed}: the read after step {step} is wrong"):
                return
        pages.close(), os.close(here), os.close(there)
        rig.expect((b / name).read_bytes() == expected, f"seed {seed}: the commit stored the wrong bytes")
