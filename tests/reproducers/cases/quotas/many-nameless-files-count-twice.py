"""Over a hundred removed files that two mounts hold count against the quota once each."""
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
