"""A moved directory's lock has one holder under a daemon that may not trace its callers, though another user keeps 64 directories open in which it has been left behind.
"""
import fcntl
import os
import threading

import busy_parent

OTHERS = 64
USER = 1000


def run(rig):
    there, here = busy_parent.prepare(rig, rig.without_tracing)
    names = [str(number) for number in range(OTHERS + 1)]
    for name in names:
        (here / "old" / name).mkdir(), (here / "new" / name).mkdir()
    inside = {name: os.open(here / "old" / name, os.O_PATH) for name in names}
    for name in names:
        (there / "old" / name).rename(there / "new" / name / "moved")
    by_name = {}

    def open_by_name(name):
        by_name[name] = os.open(here / "new" / name / "moved", os.O_RDONLY)

    threads = [threading.Thread(target=open_by_name, args=[name]) for name in names]
    with busy_parent.moved(rig, there, here):
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    own, *others = names
    rig.tenant(USER, lambda: [os.open(".", os.O_RDONLY, dir_fd=inside[name]) for name in others])
    second = os.open(".", os.O_RDONLY, dir_fd=inside[own])
    fcntl.flock(by_name[own], fcntl.LOCK_EX)
    try:
        fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        rig.expect(False, "the lock has two holders")
    except BlockingIOError:
        pass
