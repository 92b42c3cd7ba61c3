"""A directory keeps its lock if another mount moves it while an unrelated rename on this mount waits for the store for seconds."""
import fcntl
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here")
    for directory in "left/work", "right", "staging", "live":
        (there / directory).mkdir(parents=True)
    fcntl.flock(os.open(here / "left/work", os.O_RDONLY), fcntl.LOCK_EX)
    (there / "left/work").rename(there / "right/work")
    for directory in "staging", "live":
        os.symlink(directory, here / directory / "link")
    rig.control(latency_ms="4000")
    swap = threading.Thread(target=os.rename, args=[here / "staging/link", here / "live/link"])
    swap.start()
    time.sleep(0.5)
    try:
        fcntl.flock(os.open(here / "right/work", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        rig.expect(False, "the lock has two holders")
    except BlockingIOError:
        pass
    rig.control(latency_ms="5")
    swap.join()
