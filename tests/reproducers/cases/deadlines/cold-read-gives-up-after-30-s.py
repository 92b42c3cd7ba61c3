"""A read that needs the store outlasts an outage of 35 s, as an fsync on the same mount does.
"""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT, OUTAGE = 120, 35


def run(rig):
    rig.start(latency="5")
    data = os.urandom(4 << 20)
    (rig.mount("writer") / "cold").write_bytes(data)
    rig.umount("writer")
    is_down = threading.Event()
    a = rig.mount("a", env=rig.proxy(lambda method, path, headers, forward: None if is_down.is_set() else forward()))
    cold, unsaved = os.open(a / "cold", os.O_RDONLY), os.open(a / "unsaved", os.O_WRONLY | os.O_CREAT)
    os.write(unsaved, b"unsaved")
    is_down.set()
    with ThreadPoolExecutor() as pool:
        read, sync = pool.submit(os.pread, cold, 100, 3 << 20), pool.submit(os.fsync, unsaved)
        time.sleep(OUTAGE)
        is_down.clear()
    assert not sync.exception(), f"the control failed: {sync.exception()}"
    rig.expect(not read.exception() and read.result() == data[3 << 20:][:100], f"in an outage of {OUTAGE} s, a read gave {read.exception() or 'wrong bytes'}")
