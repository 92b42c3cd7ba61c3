"""A mapping that is larger than the memory for twins keeps its stores, and another mount's bytes beside them, though the cache's disk is full or there is no disk cache.

The daemon's scratch file has no name.
"""
import mmap
import os
import subprocess

MIB = 1 << 20
SIZE = 320 * MIB
TIMEOUT = 240


def run(rig):
    rig.start(latency="0")
    b, cache = rig.mount("b"), rig.home / "full.cache"
    cache.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "none", cache], check=True)
    (b / "file").write_bytes(b"." * SIZE)
    there = os.open(b / "file", os.O_RDWR)
    for offset, mount in (0, rig.mount("full")), (2, rig.mount("none", "--cache-size", "0")):
        places = range(offset, SIZE, 20 * MIB)
        with open(mount / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
            for at in places:
                assert pages.find(b"x", at, at + 20 * MIB) < 0
                pages[at] = ord("m")
                os.pwrite(there, b"w", at + 1), os.fsync(there)
            pages.flush()
            names = [it.name for it in cache.iterdir() if it.name.startswith(".tmp")]
            rig.expect(not names, f"the scratch file has a name: {names}")
        found = [os.pread(there, 2, at) for at in places]
        rig.expect(set(found) == {b"mw"}, f"through {mount.name}, the file has {found}")
