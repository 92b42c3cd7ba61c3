"""Files that a killed daemon has left half written, for a restore to replace. CONTROL=1 kills nothing."""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from lost_extensions import rejoin
from rig import Rig

SAVER = """
import os, sys, time
for path in sys.argv[1:]:
    file = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"half"), os.fsync(file), os.write(file, b" and the rest")
print(flush=True), time.sleep(600)
"""


def snapshot_and_spoil(rig: Rig, *files: Path) -> None:
    """Takes the snapshot "good", and kills the daemon of mount "a" in the middle of a rewrite of `files`. The mount then rejoins."""
    rig.tarn("snapshot", rig.url, "good", check=True)
    saver = subprocess.Popen([sys.executable, "-c", SAVER, *files], stdout=subprocess.PIPE)
    assert saver.stdout
    saver.stdout.readline()
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(3)
    saver.kill()
    saver.wait()
    rejoin(rig)
