"""Only one program holds an exclusive lock on a path, though a stalled mount's `rmdir` and `mkdir` of it were not yet stored.

The first locks the directory during the stall. The kernel never tells the daemon of a lock on a directory.
"""
import contextlib
import fcntl
import os
import threading


def lock(path):
    file = os.open(path, os.O_RDONLY | (0 if path.is_dir() else os.O_CREAT))
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return file


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b = rig.mount("b")
    for name, path, change in [("directory", "empty", lambda top: (os.rmdir(top / "empty"), os.mkdir(top / "empty")))]:
        a = rig.mount(name, env=held)
        for directory in "dir", "empty":
            (a / name / directory).mkdir(parents=True)
        (a / name / "dir/lock").write_text("")
        may_store.clear()
        change(a / name)
        rig.pause(name)
        os.listdir(b / name / "dir")
        file = lock(b / name / path)
        is_at_path = (b / name / path).exists() and os.path.samestat(os.fstat(file), os.stat(b / name / path))
        may_store.set()
        rig.resume(name)
        with contextlib.suppress(OSError):
            (a / name / "afterwards").write_text("")
        with contextlib.suppress(BlockingIOError):
            lock(b / name / path)
            rig.expect(not is_at_path, f"{name}: two programs hold one exclusive lock")
        rig.umount(name)
