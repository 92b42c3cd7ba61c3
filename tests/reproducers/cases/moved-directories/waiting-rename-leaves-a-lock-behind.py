"""A directory keeps its lock if another mount moves it while an unrelated rename on this mount waits for a lease."""
import fcntl
import os
import threading
import time


def run(rig):
    rig.start(latency="5")
    there, here, third = rig.mount("there"), rig.mount("here"), rig.mount("third")
    for directory in "left/work", "right", "staging", "live":
        (there / directory).mkdir(parents=True)
    fcntl.flock(os.open(here / "left/work", os.O_RDONLY), fcntl.LOCK_EX)
    (there / "left/work").rename(there / "right/work")
    (third / "staging/file").write_text("new")
    for directory in "left", "right", "live":
        os.listdir(here / directory)
    os.access(here / "staging", os.X_OK)
    rig.pause("third")
    threading.Timer(0.4, rig.resume, ["third"]).start()
    rename = threading.Thread(target=os.rename, args=[here / "staging/file", here / "live/file"])
    rename.start()
    time.sleep(0.1)
    try:
        fcntl.flock(os.open(here / "right/work", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        rig.expect(False, "the lock has two holders")
    except BlockingIOError:
        pass
    rename.join()
