"""However many removed files two mounts hold, each counts against the quota once."""
import os
import resource
import time

FILES, SIZE = 1500, 16 << 10


def run(rig):
    rig.start("--quota", "100MiB", latency="0")
    a, b = rig.mount("a", "--async-close"), rig.mount("b")
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    names = list(map(str, range(FILES)))
    for name in names:
        (a / name).write_bytes(bytes(SIZE))
    for mount in a, b:
        for name in names:
            os.open(mount / name, os.O_RDONLY)
    for name in names:
        (a / name).unlink()
    time.sleep(2)
    space = os.statvfs(a)
    used = (space.f_blocks - space.f_bfree) * space.f_frsize
    rig.expect(used <= FILES * SIZE, f"df shows {used} bytes for files of {FILES * SIZE}")
