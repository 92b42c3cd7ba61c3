"""SIGTERM removes a mount even if a directory above its mount point has been renamed."""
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
