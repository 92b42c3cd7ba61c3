"""While the store refuses the lanes' writes, though not the head's, an exclusive lock is not given up before its holder's changes are stored."""
import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT = 150


def run(rig):
    def is_free():
        try:
            fcntl.flock(rival, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            return False
        return True

    rig.start(latency="5")
    is_down = threading.Event()
    env = rig.proxy(lambda method, path, headers, forward: None if is_down.is_set() and method == "PUT" and "/log/" in path else forward())
    a, b = rig.mount("a", env=env), rig.mount("b", env=env)
    (a / "journal").write_text("unfinished")
    (a / "database").write_text("")
    holder, rival = os.open(a / "database", os.O_RDONLY), os.open(b / "database", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    is_down.set()
    (a / "journal").unlink()
    unlock = ThreadPoolExecutor().submit(fcntl.flock, holder, fcntl.LOCK_UN)
    time.sleep(46)
    rig.expect(not unlock.done() or unlock.exception(), "the unlock succeeded though nothing could be stored")
    rig.expect(not is_free(), "the lock was given up with the removal of the journal unstored")
    is_down.clear()
    deadline = time.monotonic() + 20
    while not is_free() and time.monotonic() < deadline:
        time.sleep(0.2)
    rig.expect(is_free(), "the lock outlasted the outage")
