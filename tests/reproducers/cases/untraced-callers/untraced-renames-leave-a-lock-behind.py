"""Under a daemon that may not trace its callers, a directory's lock must keep its one holder if another mount moves it while several programs rename without a pause."""
import fcntl
import os
import subprocess
import sys
import time

SWAPS = "import os\nwhile True: os.symlink('release', 'staging/{0}'); os.rename('staging/{0}', 'live/{0}')"


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", prefix=rig.without_tracing())
    for directory in "left/work", "right", "staging", "live":
        (there / directory).mkdir(parents=True)
    fcntl.flock(os.open(here / "left/work", os.O_RDONLY), fcntl.LOCK_EX)
    rig.control(latency_ms="300")
    swappers = [subprocess.Popen([sys.executable, "-c", SWAPS.format(name)], cwd=here) for name in "abc"]
    time.sleep(1)
    for old, new in [("left", "right"), ("right", "left")] * 20:
        (there / old / "work").rename(there / new / "work")
        try:
            fcntl.flock(os.open(here / new / "work", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
            rig.expect(False, "the lock has two holders")
            break
        except BlockingIOError:
            pass
    for swapper in swappers:
        swapper.kill()
