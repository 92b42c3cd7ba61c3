"""A mount that stalls again before it has made its lost create again lapses, if another has made a different name in that directory.

Its redo is held up by a third mount, which has locked a file that it had removed, and has stalled too. The steward's list of removed names starts afresh
with each suspension, and without one the redo takes any change in the directory for a conflict.
"""
import fcntl
import os
import threading
import time

STALLS_AGAIN = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b, locker, a = rig.mount("b"), rig.mount("locker"), rig.mount("a", env=held)
    (a / "shared").mkdir(), (a / "lock").write_text("")
    may_store.clear()
    os.unlink(a / "lock"), os.mkdir(a / "shared/mine")
    rig.pause("a")
    lock = os.open(locker / "lock", os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    (locker / "shared/other").write_text("")
    rig.pause("locker")
    may_store.set()
    rig.resume("a")
    time.sleep(7)
    if STALLS_AGAIN:
        rig.pause("a")
        os.listdir(b / "shared"), os.stat(b / "lock")
    rig.resume("locker")
    fcntl.flock(lock, fcntl.LOCK_UN)
    rig.resume("a")
    try:
        (a / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "the mount lapsed")
