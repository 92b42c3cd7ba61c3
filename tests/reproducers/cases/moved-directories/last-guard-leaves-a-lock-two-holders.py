"""A moved directory's lock has one holder, however many directories a user keeps open in which it has been left behind.

An open that would need more guards than a user may have gives `ENFILE`, and succeeds once another has been closed.
"""
import errno
import fcntl
import os
import threading
import time

import busy_parent

GUARDS = 64


def run(rig):
    there, here = busy_parent.prepare(rig)
    names = [str(number) for number in range(GUARDS + 1)]
    for name in names:
        (here / "old" / name).mkdir(), (here / "new" / name).mkdir()
    inside = {name: os.open(here / "old" / name, os.O_PATH) for name in names}
    for name in names:
        (there / "old" / name).rename(there / "new" / name / "moved")
    by_name = {}

    def open_by_name(name):
        by_name[name] = os.open(here / "new" / name / "moved", os.O_RDONLY)

    def open_inside(name):
        try:
            return os.open(".", os.O_RDONLY, dir_fd=inside[name])
        except OSError as error:
            assert error.errno == errno.ENFILE, error

    threads = [threading.Thread(target=open_by_name, args=[name]) for name in names]
    with busy_parent.moved(rig, there, here):
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    last, *others = names
    opened = [open_inside(name) for name in others]
    rig.expect(None not in opened, "an open was refused before the limit")
    second = open_inside(last)
    if second is None:
        os.close(opened[0])
        deadline = time.monotonic() + 10  # The kernel releases a directory in the background.
        while (second := open_inside(last)) is None and time.monotonic() < deadline:
            time.sleep(0.05)
    if rig.expect(second is not None, "the open was still refused after a close"):
        fcntl.flock(by_name[last], fcntl.LOCK_EX)
        try:
            fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
            rig.expect(False, "the lock has two holders")
        except BlockingIOError:
            pass
