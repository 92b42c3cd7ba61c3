"""A directory's lock must keep its one holder if another mount moves it while its old parent stays locked in the kernel for seconds.

Here that is a slow `fsync` of the parent.
"""
import fcntl
import os
import subprocess
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (b / "old/work").mkdir(parents=True)
    (b / "new").mkdir()
    old = os.open(b / "old", os.O_RDONLY)
    fcntl.flock(os.open(b / "old/work", os.O_RDONLY), fcntl.LOCK_EX)
    (a / "old/work").rename(a / "new/work")
    rig.control(latency_ms="1200-1200")
    end = time.monotonic() + 6

    def keep_syncing(number):
        while time.monotonic() < end:
            (b / f"unsaved-{number}-{time.monotonic()}").mkdir()
            os.fsync(old)

    threads = [threading.Thread(target=keep_syncing, args=[number]) for number in range(3)]
    for thread in threads:
        thread.start()
    time.sleep(0.1)
    is_refused = subprocess.run(["flock", "-n", b / "new/work", "true"]).returncode == 1
    for thread in threads:
        thread.join()
    rig.expect(is_refused, "a second process on the same mount got the directory's exclusive lock")
