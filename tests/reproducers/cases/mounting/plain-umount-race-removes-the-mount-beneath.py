"""A volume is mounted over a tmpfs. `tarn umount` is waiting for it to be idle, when `umount -l` removes it. The tmpfs must stay, with its
files. Many other mounts widen the race, since their table takes long to read.
"""
import ctypes
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

DETACH = 2
libc = ctypes.CDLL(None)


def mount_tmpfs(point):
    point.mkdir()
    assert libc.mount(b"none", bytes(point), b"tmpfs", 0, None) == 0


def run(rig, has_rival=True):
    rig.start(latency="2")
    names = [f"point-{number}" for number in range(12)]
    for name in names:
        mount_tmpfs(rig.home / name)
        (rig.home / name / "file").write_text("text")
        rig.tarn("create", f"s3://b/{name}", check=True)
        rig.mount(name, url=f"s3://b/{name}")
    for number in range(2000):
        mount_tmpfs(rig.home / f"other-{number}")
    for name in names:
        point = rig.home / name
        in_use = os.open(point, os.O_PATH)
        with ThreadPoolExecutor() as pool:
            command = pool.submit(rig.umount, name)
            time.sleep(random.uniform(0.4, 0.5))
            # The rival names the volume by that descriptor, so it cannot be the one that removes the tmpfs.
            assert not has_rival or libc.umount2(f"/proc/self/fd/{in_use}".encode(), DETACH) == 0
            os.close(in_use)
        if not rig.expect((point / "file").exists(), f"the filesystem beneath was unmounted too, with status {command.result().returncode}"):
            return
