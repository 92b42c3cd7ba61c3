"""A mount that stalls again just as it has resumed does not lapse, and its unsaved create stays.

That holds though the index is too large to be loaded whole, another mount makes names in that directory, and a third stalls with a lock on a file there.
"""
import fcntl
import os
import time

from held_logs import HeldLog, carries_on, sync

NAMES = 5000


def fill(directory):
    directory.mkdir()
    for number in range(NAMES):
        os.symlink(os.urandom(30).hex(), directory / str(number))
    sync(directory)


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    earlier, a, later, locker = rig.mount("earlier"), rig.mount("a", env=log.env), rig.mount("later"), rig.mount("locker")
    (earlier / "own").mkdir(), (earlier / "own/lock").write_text("")
    fill(earlier / "first"), fill(later / "second")
    rig.tarn("gc", rig.url, check=True)
    lock = os.open(locker / "own/lock", os.O_RDONLY)
    log.hold()
    os.unlink(a / "own/lock"), os.symlink("target", a / "own/new")
    rig.pause("a")
    fcntl.flock(lock, fcntl.LOCK_EX)
    (locker / "own/other").write_text("")
    rig.pause("locker")
    rig.resume("a")
    while "resuming after" not in rig.log("a") and "lapsed" not in rig.log("a"):
        time.sleep(0.002)
    with log.stall(a):
        rig.expect(sorted(os.listdir(earlier / "own")) == ["new", "other"], "the changes are missing in the second stall")
        time.sleep(3)
    rig.resume("locker")
    rig.expect(carries_on(a) and carries_on(locker), "a mount lapsed")
    rig.expect(sorted(os.listdir(earlier / "own")) == ["new", "other"], "its changes were lost")
