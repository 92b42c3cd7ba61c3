"""A directory keeps its lock if another mount moves it while unrelated renames on this mount wait for a slow store."""
import fcntl
import os
import subprocess
import sys
import time

SWAPS = "import os\nwhile True: os.symlink('release', 'staging/link'); os.rename('staging/link', 'live/link')"


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here")
    for directory in "left/work", "right", "staging", "live":
        (there / directory).mkdir(parents=True)
    fcntl.flock(os.open(here / "left/work", os.O_RDONLY), fcntl.LOCK_EX)
    rig.control(latency_ms="500")
    swapper = subprocess.Popen([sys.executable, "-c", SWAPS], cwd=here)
    time.sleep(1)
    for old, new in [("left", "right"), ("right", "left")] * 10:
        (there / old / "work").rename(there / new / "work")
        began = time.monotonic()
        try:
            fcntl.flock(os.open(here / new / "work", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
            rig.expect(False, f"the lock has two holders, after a wait of {time.monotonic() - began:.1f} s")
            break
        except BlockingIOError:
            pass
    swapper.kill()
