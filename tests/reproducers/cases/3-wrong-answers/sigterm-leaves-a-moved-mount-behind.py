"""A directory above a mount point is renamed, and the daemon gets SIGTERM. It saves everything and exits, but its mount stays, and gives ENOTCONN.

The daemon looks for its mount only at the path on which it was started. It could find it in the mount table by its device, as it does for `tarn umount`.
"""
import os
import signal
import time
from pathlib import Path


def run(rig):
    rig.start(latency="2")
    old, new, pid_file = rig.home / "old", rig.home / "new", rig.home / "pid"
    (old / "point").mkdir(parents=True)
    rig.tarn("mount", rig.url, old / "point", "--cache-size", "0", "--pid-file", pid_file, "--log-file", rig.home / "log", check=True)
    rig.pids["daemon"] = int(pid_file.read_text())
    old.rename(new)
    os.kill(rig.pids["daemon"], signal.SIGTERM)
    while rig.alive("daemon"):
        time.sleep(0.05)
    rig.expect(f"{new}/point " not in Path("/proc/self/mounts").read_text(), "the daemon has exited, and left a dead mount")
