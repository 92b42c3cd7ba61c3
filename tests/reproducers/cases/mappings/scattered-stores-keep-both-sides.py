"""A mapping's stores and another mount's writes and holes all stay, however finely they are mixed, and reads show what the commit then stores.

Stores that have been written back count in the order of the calls. One that has not may also land after a later write to its own byte.
Some files are shortened or emptied first.
"""
import ctypes
import mmap
import os
import random

SIZE = 1 << 20
PUNCH_HOLE_AND_KEEP_SIZE, WRITE_AND_WAIT = 3, 7


def run(rig):
    rig.start(latency="0")
    a, b, libc = rig.mount("a"), rig.mount("b"), ctypes.CDLL(None)
    for seed in range(18):
        chance, name, writes_back = random.Random(seed), str(seed), seed < 12
        in_order = bytearray(b"." * SIZE)
        (a / name).write_bytes(in_order)
        here, there = os.open(a / name, os.O_RDWR), os.open(b / name, os.O_RDWR)
        if (kept := [SIZE, SIZE // 2, 0][seed % 3]) < SIZE:
            os.ftruncate(here, kept), os.ftruncate(here, SIZE)
            in_order[kept:] = bytes(SIZE - kept)
        pages, dirty = mmap.mmap(here, 0), []
        for step in range(12):
            start, end = sorted(chance.sample(range(SIZE), 2))
            match chance.choice(["store", "store", "write", "write", "hole"]):
                case "store":
                    where = slice(start, end, chance.choice([2, 3, 17, 5000]))
                    pages[where] = in_order[where] = bytes([200 + step]) * len(in_order[where])
                    if writes_back:
                        assert libc.sync_file_range(here, ctypes.c_long(0), ctypes.c_long(0), WRITE_AND_WAIT) == 0
                    else:
                        dirty.append((where, in_order[where]))
                case "write":
                    in_order[start:end] = bytes([65 + step]) * (end - start)
                    os.pwrite(there, in_order[start:end], start), os.fsync(there)
                case "hole":
                    in_order[start:end] = bytes(end - start)
                    assert libc.fallocate(there, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(start), ctypes.c_long(end - start)) == 0
                    os.fsync(there)
            if step % 3 == 2:
                found, late = os.pread(here, SIZE, 0), in_order.copy()
                for where, data in dirty:
                    late[where] = data
                is_right = found in (in_order, late) or (len(found) == SIZE and all(x in (y, z) for x, y, z in zip(found, in_order, late)))
                if not rig.expect(is_right, f"seed {seed}: the read after step {step} is wrong"):
                    return
                in_order, dirty = bytearray(found), []
        pages.close(), os.close(here), os.close(there)
        rig.expect((b / name).read_bytes() == in_order, f"seed {seed}: the commit stored the wrong bytes")
