"""A stalled mount does not make its `mv` or `rm` again if that would let two programs hold an exclusive lock on one path.

The first locks it during the stall, with a descriptor that only reads: below a moved directory, or on a file that was opened earlier.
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
    for name, path, change in (("moved", "dir/lock", lambda top: (os.rename(top / "dir", top / "dir.old"), os.mkdir(top / "dir"))),
                               ("opened-earlier", "dir/lock", lambda top: os.unlink(top / "dir/lock"))):
        a = rig.mount(name, env=held)
        for directory in "dir", "empty":
            (a / name / directory).mkdir(parents=True)
        (a / name / "dir/lock").write_text("")
        file = os.open(b / name / path, os.O_RDONLY) if name == "opened-earlier" else None
        may_store.clear()
        change(a / name)
        rig.pause(name)
        os.listdir(b / name / "dir")
        if file is None:
            file = lock(b / name / path)
        fcntl.flock(file, fcntl.LOCK_EX)
        is_at_path = (b / name / path).exists() and os.path.samestat(os.fstat(file), os.stat(b / name / path))
        may_store.set()
        rig.resume(name)
        with contextlib.suppress(OSError):
            (a / name / "afterwards").write_text("")
        with contextlib.suppress(BlockingIOError):
            lock(b / name / path)
            rig.expect(not is_at_path, f"{name}: two programs hold one exclusive lock")
        rig.umount(name)
