"""A stalled mount does not make again a change that it made under a lock, if another mount has taken that lock since, though it had given the lock up."""
import contextlib
import fcntl
import os
import threading


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b, a = rig.mount("b"), rig.mount("a", env=held)
    (a / "own").mkdir(), (a / "lock").write_text("")
    shared, exclusive = os.open(a / "lock", os.O_RDONLY), os.open(b / "lock", os.O_RDWR)
    may_store.clear()
    os.mkdir(a / "own/before")
    fcntl.lockf(shared, fcntl.LOCK_SH)
    os.mkdir(a / "own/under")
    unlocking = threading.Thread(target=unlock, args=[shared])
    unlocking.start()
    unlocking.join(0.1)
    rig.pause("a")
    fcntl.lockf(exclusive, fcntl.LOCK_EX)
    seen = (b / "own/under").exists()
    may_store.set()
    rig.resume("a")
    with contextlib.suppress(OSError):
        (a / "afterwards").write_text("")
    rig.expect((b / "own/under").exists() == seen, "a change that was made under the lock arrived while another mount held it")


def unlock(file):
    with contextlib.suppress(OSError):
        fcntl.lockf(file, fcntl.LOCK_UN)
