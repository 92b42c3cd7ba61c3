"""A moved directory keeps its lock if a swap of a link in its old parent is waiting for the store, and a name is made in its new parent meanwhile."""
import fcntl
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here")
    for directory in "left/work", "right":
        (there / directory).mkdir(parents=True)
    fcntl.flock(os.open(here / "left/work", os.O_RDONLY), fcntl.LOCK_EX)
    (there / "left/work").rename(there / "right/work")
    for name in "next", "current":
        os.symlink(name, here / "left" / name)
    (here / "right/early").mkdir()
    os.fsync(os.open(here / "left", os.O_RDONLY))
    rig.control(latency_ms="4000")
    threads = [threading.Thread(target=os.rename, args=[here / "left/next", here / "left/current"]), threading.Timer(2, os.mkdir, [here / "right/late"])]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    try:
        fcntl.flock(os.open(here / "right/work", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        rig.expect(False, "the lock has two holders")
    except BlockingIOError:
        pass
    rig.control(latency_ms="5")
    for thread in threads:
        thread.join()
