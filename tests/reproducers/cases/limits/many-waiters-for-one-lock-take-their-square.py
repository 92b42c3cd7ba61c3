"""3,000 threads that wait for one `flock` all get it in turn, at about the cost of as many locks that nobody else wants."""
import fcntl
import os
import resource
import threading
import time

from crowds import await_within, processor_seconds
from processes import await_stack

TIMEOUT = 400
WAITERS = 3000


def run(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * WAITERS, 2 * WAITERS))
    rig.start(latency="0")
    path, holders, served = rig.mount("a") / "lock", [], []
    path.touch()

    def use(file):
        fcntl.flock(file, fcntl.LOCK_EX)
        holders.append(file)
        time.sleep(0.001)
        served.append(holders == [file])
        holders.remove(file)
        fcntl.flock(file, fcntl.LOCK_UN)

    first, *others = files = [os.open(path, os.O_RDONLY) for _ in range(WAITERS + 1)]
    for file in files:
        use(file)
    alone = processor_seconds(rig.pids["a"])
    fcntl.flock(first, fcntl.LOCK_EX)
    threading.stack_size(256 << 10)
    waiters = [threading.Thread(target=use, args=[file], daemon=True) for file in others]
    for waiter in waiters:
        waiter.start()
    for waiter in waiters:
        await_stack(waiter.native_id, "request_wait_answer")
    fcntl.flock(first, fcntl.LOCK_UN)
    await_within(rig, 10 * alone + 2, lambda: not any(waiter.is_alive() for waiter in waiters), "serving the waiters")
    rig.expect(served == [True] * (2 * WAITERS + 1), "a waiter did not get the lock, or shared it")
