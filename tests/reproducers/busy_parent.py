"""A directory that another mount moves while its old parent stays locked in the kernel, so that a lookup cannot have its node follow."""
import contextlib
import os
import threading
import time


def prepare(rig, prefix=tuple):
    """Returns two mounts that have `old/work/inner` and `new`. `prefix()` is for the second."""
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", prefix=prefix())
    (here / "old/work/inner").mkdir(parents=True)
    (here / "new").mkdir()
    return there, here


@contextlib.contextmanager
def moved(rig, there, here):
    """Moves `old/work` to `new/work` there, and keeps syncing `old` here for some seconds."""
    old = os.open(here / "old", os.O_RDONLY)
    (there / "old/work").rename(there / "new/work")
    rig.control(latency_ms="1200-1200")
    end = time.monotonic() + 6

    def keep_syncing(number):
        while time.monotonic() < end:
            (here / f"unsaved-{number}-{time.monotonic()}").mkdir()
            os.fsync(old)

    threads = [threading.Thread(target=keep_syncing, args=[number]) for number in range(3)]
    for thread in threads:
        thread.start()
    time.sleep(0.1)
    yield
    for thread in threads:
        thread.join()
    rig.control(latency_ms="5")
    os.close(old)
