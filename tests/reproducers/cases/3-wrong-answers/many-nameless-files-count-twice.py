"""Beyond the 64 largest, a removed file counts against the quota once for each mount that holds it.

A reservation lists only that many by inode, and has one sum for the rest (crates/fs/src/quota/nameless.rs).
"""
import os
import time

FILES, SIZE = 128, 64 << 10


def run(rig):
    rig.start("--quota", "100MiB", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for number in range(FILES):
        (a / str(number)).write_bytes(bytes(SIZE))
        for mount in a, b:
            os.open(mount / str(number), os.O_RDONLY)
    for number in range(FILES):
        (a / str(number)).unlink()
    time.sleep(2)
    space = os.statvfs(a)
    used = (space.f_blocks - space.f_bfree) * space.f_frsize
    rig.expect(used <= FILES * SIZE, f"df shows {used} bytes for files of {FILES * SIZE}")
