"""A program saves a file by setting its size, mapping it and copying the new text in. If its mount dies before that is closed or synced, the file has its old text.

Some of the new bytes are the same as the old by chance, so the copy counts as a great many separate stores.
"""
import mmap
import os
import random

MIB = 1 << 20


def text(size):
    return bytes(random.choices(b"etaoin shrdlu\n", k=size))


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")
    old, new, mappings = text(4 * MIB), text(5 * MIB), []
    for name, size in ("shorter", 3 * MIB), ("longer", 5 * MIB):
        (a / name).write_bytes(old)
        file = os.open(a / name, os.O_RDWR)
        os.ftruncate(file, size)
        mappings.append(pages := mmap.mmap(file, 0))
        pages[:2 * MIB] = new[:2 * MIB]
        os.pread(file, 2 * MIB, 0)  # This has the pages written back, as the kernel would in time.
    rig.kill("a")
    for name in "shorter", "longer":
        found = (b / name).read_bytes()
        rig.expect(found == old, f"{name}: the file has {len(os.path.commonprefix([found, new]))} new bytes, and {len(found)} in all")
