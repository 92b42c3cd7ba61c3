"""A volume is mounted over a tmpfs, and two `tarn umount` run at once. One removes the volume, and the other the tmpfs, with its files.
Both succeed.

Cause: the command finds its mount once, and then unmounts by path, for up to 2 s while that is busy. By then the path can lead to any other mount.
Fix: check before each try that the mount is still the same, under a lock that rivals share.
"""
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rig import sh


def run(rig):
    rig.start(latency="2")
    for name in "abcde":
        point = rig.home / name
        point.mkdir()
        sh("mount", "-t", "tmpfs", "none", point)
        (point / "file").write_text("text")
        subprocess.Popen(["sleep", "0.3"], cwd=rig.mount(name))
        with ThreadPoolExecutor() as pool:
            list(pool.map(rig.umount, [name, name]))
        rig.expect((point / "file").exists(), "the filesystem beneath the volume was unmounted too")
