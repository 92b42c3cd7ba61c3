"""SQLite's lock directory is removed even if its transaction's writes have been lost, since SQLite ignores a failure of that `rmdir`.

Here a lapse loses them, and the mount rejoins. The loss is still reported by the file.
"""
import fcntl
import os
import time

from lost_extensions import rejoin

HEADER_BYTES = 100


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--rejoin")
    (a / "data").write_text("old".ljust(512))
    data = os.open(a / "data", os.O_RDWR)
    os.pread(data, HEADER_BYTES, 0)
    (a / "data.lock").mkdir()
    with open(a / "mutex", "w") as mutex, open(b / "mutex") as rival:
        fcntl.flock(mutex, fcntl.LOCK_EX)
        os.fsync(mutex.fileno())
        os.pwrite(data, b"new", 0)
        rig.pause("a")
        fcntl.flock(rival, fcntl.LOCK_EX)
        os.fsync(rival.fileno())
        rig.resume("a")
        os.listdir(a), time.sleep(1)
        fails(mutex.close)
    rejoin(rig)
    os.mkdir(a / "rejoined")
    fails(lambda: os.rmdir(a / "data.lock"))
    rig.expect(not (b / "data.lock").exists(), "the lock was left behind")
    assert (b / "data").read_text().strip() == "old", "the writes were not lost"
    rig.expect(fails(lambda: os.fsync(data)), "the loss was not reported")


def fails(call):
    try:
        call()
    except OSError:
        return True
