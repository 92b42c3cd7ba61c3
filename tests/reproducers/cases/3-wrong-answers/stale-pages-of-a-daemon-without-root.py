"""A daemon without root has no sentinel unless /sys/fs/fuse/connections is mounted, so a mapping gives a file's old bytes once it is killed.

A sentinel that could not abort the connection would keep it open, and calls would hang (journal/bugs/stale-pages-after-daemon-ends.md).
"""
import os
import shutil
import signal

from rig import sh

NOBODY = "setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups"


def run(rig):
    rig.start(latency="5")
    (file := rig.mount("a") / "file").write_bytes(b"old")
    # These namespaces get what udev gives a real machine, a /dev/fuse for all, and a home.
    (home := rig.home / "home").mkdir()
    sh("mount", "-t", "tmpfs", "-o", "uid=65534,mode=755", "home", home)
    sh("mknod", "-m", "666", home / "fuse", "c", 10, 229)
    sh("mount", "--bind", home / "fuse", "/dev/fuse")
    sh("mount", "-t", "tmpfs", "empty", "/sys/fs/fuse")
    sh(*NOBODY, "mkdir", home / "b")
    rig.home, rig.binary = home, shutil.copy(rig.binary, home / "tarn")
    look = rig.mapper(rig.mount("b", prefix=NOBODY, env={"HOME": str(home)}) / "file", prefix=NOBODY)
    assert look() == b"old"
    os.kill(rig.pids["b"], signal.SIGKILL)
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after another mount's close")
