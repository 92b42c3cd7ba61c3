"""An unlock in a long outage takes effect once the store is back, and the next holder finds what was written under the lock.

That goes for an explicit unlock, which succeeds then, and for a close, which has failed, with each kind of lock. Meanwhile other calls on the file
keep their deadline. A lock that is taken again through another descriptor as the outage ends is kept.
"""
import contextlib
import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

TIMEOUT, OUTAGE, BOUND = 200, 95, 45


def is_free(path, lock):
    with open(path, "r+") as file:
        try:
            lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    files = {}
    for lock in fcntl.lockf, fcntl.flock:
        for ending in "unlock", "close", "relock":
            name = f"{lock.__name__}-{ending}"
            file = os.open(a / name, os.O_RDWR | os.O_CREAT)
            lock(file, fcntl.LOCK_EX)
            os.write(file, b"under the lock")
            other = None if ending == "close" else os.open(a / name, os.O_RDWR)
            files[name] = file, other, lock, ending

    def fails_in_time(name, call, *args):
        start = time.monotonic()
        with contextlib.suppress(OSError):
            call(*args)
            rig.expect(False, f"{name}: {call.__name__} succeeded in an outage")
        rig.expect(time.monotonic() - start < BOUND, f"{name}: {call.__name__} waited {time.monotonic() - start:.0f} s")

    def end(name):
        file, other, lock, ending = files[name]
        if ending == "unlock":
            unlock = pool.submit(lock, file, fcntl.LOCK_UN)
            time.sleep(BOUND)
            fails_in_time(name, os.fsync, file)
            rig.expect(not unlock.done(), f"{name}: the unlock ended in an outage")
            return unlock.result()
        fails_in_time(name, os.close, file)
        if ending == "relock":
            fails_in_time(name, os.fsync, other)
            lock(other, fcntl.LOCK_EX)

    rig.control(down=True)
    with ThreadPoolExecutor(2 * len(files)) as pool:
        endings = [pool.submit(end, name) for name in files]
        time.sleep(OUTAGE)
        rig.control(down=False)
    for ending in endings:
        ending.result()
    time.sleep(8)
    for name, (_, _, lock, ending) in files.items():
        if ending == "relock":
            rig.expect(not is_free(b / name, lock), f"{name}: the late unlock took away a lock that had been taken again")
        else:
            rig.expect(is_free(b / name, lock), f"{name}: the lock outlasted the outage")
            rig.expect((b / name).read_bytes() == b"under the lock", f"{name}: the next holder lacks the last one's bytes")
