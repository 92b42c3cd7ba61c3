"""A directory's lock must have one holder if one program has it open by its new name and another has been left behind inside, though neither had locked it when both opened it.

The second must get the lock once the first has closed the directory, and the mount must not stay busy.
"""
import fcntl
import os
import threading

import busy_parent


def take(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False


def run(rig):
    there, here = busy_parent.prepare(rig)
    os.chdir(here / "old/work")
    with busy_parent.moved(rig, there, here):
        by_name = os.open(here / "new/work", os.O_RDONLY)
    inside = os.open(".", os.O_RDONLY)
    rig.expect(take(by_name), "the free lock was refused")
    rig.expect(not take(inside), "the lock has two holders")
    rig.expect(os.listdir(".") == ["inner"], "the listing is wrong")
    waiter = threading.Thread(target=fcntl.flock, args=[inside, fcntl.LOCK_EX], daemon=True)
    waiter.start()
    os.close(by_name)
    waiter.join(10)
    rig.expect(not waiter.is_alive(), "the lock was not handed on")
    by_name = os.open(here / "new/work", os.O_RDONLY)
    rig.expect(not take(by_name), "the lock has two holders after it was handed on")
    os.close(inside), os.close(by_name), os.chdir("/")
    ended = rig.umount("here")
    rig.expect(ended.returncode == 0, f"umount gives {ended.stderr}")
