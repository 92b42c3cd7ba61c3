"""A directory's lock gets a second holder if another mount moves it while unrelated renames on this mount wait for a slow store.

Cause: a rename between directories holds the kernel's one rename lock until it is answered, and one that swaps a link or a directory
waits until it is stored. The move needs that lock, and after `LOOKUP_PATIENCE` a lookup makes do with a stand-in.
"""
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
        began = time.time()
        try:
            fcntl.flock(os.open(here / new / "work", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
            rig.expect(False, f"the lock has two holders, after a wait of {time.time() - began:.1f} s")
            break
        except BlockingIOError:
            pass
    swapper.kill()
