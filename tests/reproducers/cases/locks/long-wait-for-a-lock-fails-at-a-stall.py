"""A program that has long been waiting for a lock outlasts a stall of the steward, even if the store refused its mount's writes a little earlier."""
import contextlib
import fcntl
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT = 200


def run(rig):
    rig.start(latency="5")
    is_down = threading.Event()
    env = rig.proxy(lambda method, path, headers, forward: None if is_down.is_set() and method == "PUT" and "/log/" in path else forward())
    _, a = rig.mount("steward", env=env), rig.mount("a", env=env)
    holder, waiter, unsaved = (os.open(a / name, os.O_RDWR | os.O_CREAT) for name in ("lock", "lock", "unsaved"))
    fcntl.flock(holder, fcntl.LOCK_EX)
    wait = ThreadPoolExecutor().submit(fcntl.flock, waiter, fcntl.LOCK_EX)
    time.sleep(3)
    is_down.set()
    os.write(unsaved, b"unsaved")
    with contextlib.suppress(OSError):
        os.fsync(unsaved)
    is_down.clear()
    (a / "sign of life").write_text("")
    rig.pause("steward")
    time.sleep(5)
    rig.resume("steward")
    fcntl.flock(holder, fcntl.LOCK_UN)
    rig.expect(not wait.exception(), f"the wait ended with {wait.exception()}")
