"""A mount that comes back from a stall does not remove a file that another mount has since opened and still has locked.

One mount removes an old lock file, and stalls before that is stored. A second locks it as flock(1) does, with a descriptor that only
reads. A later program must not get the same lock. If the lock has been given up by the time that the first is back, it carries on.
"""
import contextlib
import fcntl
import os
import threading


def lock(path):
    file = os.open(path, os.O_RDONLY | os.O_CREAT)
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return file


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b = rig.mount("b")
    for name in "held", "released":
        a = rig.mount(name, env=held)
        (a / name).write_text("")
        may_store.clear()
        os.unlink(a / name)
        rig.pause(name)
        assert (b / name).exists(), "the removal was stored before the pause"
        file = lock(b / name)
        if name == "released":
            fcntl.flock(file, fcntl.LOCK_UN)
        may_store.set()
        rig.resume(name)
        has_lapsed = True
        with contextlib.suppress(OSError):
            (a / f"{name}-afterwards").write_text("")
            has_lapsed = False
        if name == "released":
            rig.expect(not has_lapsed, "the mount lapsed, though nobody held the lock any more")
        else:
            with contextlib.suppress(BlockingIOError):
                lock(b / name)
                rig.expect(False, "two programs hold one exclusive lock")
        rig.umount(name)
