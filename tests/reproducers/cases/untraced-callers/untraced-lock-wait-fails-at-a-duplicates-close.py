"""Under a daemon that may not trace its callers, a wait in `F_SETLKW` gives `EBADF` if its process closes a duplicate of its descriptor. On ext4 it gets its lock.

Cause: the close of the descriptor itself sends the same FLUSH, and the kernel then fails the call without giving the lock back.
Fix: none that does not leave such a lock held (journal/bugs/lock-granted-after-close-is-never-freed.md).
"""
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a", prefix=rig.without_tracing()), rig.mount("b")
    waiter, holder = (os.open(top / "file", os.O_RDWR | os.O_CREAT) for top in (a, b))
    fcntl.lockf(holder, fcntl.LOCK_EX)
    with ThreadPoolExecutor() as pool:
        wait = pool.submit(fcntl.lockf, waiter, fcntl.LOCK_EX)
        time.sleep(1)
        os.close(os.dup(waiter)), os.close(holder)
        rig.expect(not wait.exception(), f"the wait gave {wait.exception()}")
