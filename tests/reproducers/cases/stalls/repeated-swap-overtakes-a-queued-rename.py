"""In an outage, on a busy machine, a rename that is queued behind a program which keeps swapping directories waits for no more than 40 s.

A swap holds the kernel's rename lock while it waits for the store. That thread's next swap must not take the lock before the queued caller has run.
"""
import contextlib
import ctypes
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

RENAME_EXCHANGE, AT_FDCWD = 2, -100


def run(rig):
    rig.start(latency="5")
    may_store = [True]
    a = rig.mount("a", env=rig.proxy(lambda method, path, headers, forward: forward() if may_store[0] or "/log/" not in path else None))
    for directory in "staging/it", "live/it", "from/it", "to":
        (a / directory).mkdir(parents=True)
    (a / "synced").write_text("so far")
    *_, busy = sorted(os.sched_getaffinity(0))

    def swap():
        for _ in range(2):
            ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(a / "staging/it"), AT_FDCWD, bytes(a / "live/it"), RENAME_EXCHANGE)

    def move():
        os.sched_setaffinity(0, {busy}), os.nice(19), time.sleep(1)
        began = time.monotonic()
        with contextlib.suppress(OSError):
            os.rename(a / "from/it", a / "to/it")
        return time.monotonic() - began
    for _ in range(3):
        subprocess.Popen(["taskset", "-c", str(busy), "sh", "-c", "sleep 38; exec timeout 4 sh -c 'while :; do :; done'"])
    may_store[0], pool = False, ThreadPoolExecutor()
    pool.submit(swap)
    moved = pool.submit(move)
    time.sleep(50)
    may_store[0] = True
    rig.expect(moved.result() < 43, f"a rename waited for {moved.result():.0f} s")
