"""An explicit unlock waits for the whole of an outage.

It can neither fail safely nor succeed before its writes are stored, so `unlock-goes-on-after-outage` demands that it waits (journal/bugs/waiting-unlock-cannot-be-killed.md).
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
