"""An explicit unlock waits for the whole of an outage, and its program cannot be killed meanwhile.

It used to fail after 40 s, and the lock was freed later. But SQLite takes a failed unlock to mean that it still has the lock
(`failed-unlock-frees-a-lock-in-use`). An unlock with nothing to store could succeed at its deadline, and be finished later.
"""
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

TIMEOUT = 150
BOUND = 45


def run(rig):
    rig.start(latency="5")
    file = os.open(rig.mount("a") / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(file, fcntl.LOCK_EX)
    os.write(file, b"under the lock")
    rig.control(down=True)
    time.sleep(3)
    unlock = ThreadPoolExecutor().submit(fcntl.flock, file, fcntl.LOCK_UN)
    rig.expect(wait([unlock], BOUND).done, f"the unlock is still waiting after {BOUND} s")
    rig.control(down=False)
