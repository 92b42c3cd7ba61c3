"""Under a daemon in a container, in an outage, on a busy machine, a rename waits for well over 40 s if it is queued behind a program that keeps swapping directories.

Cause: that program's next swap takes the kernel's rename lock before the queued caller has run, and has a fresh deadline. The daemon cannot tell the two apart, or see that one is waiting.
Possible fix: have the swap skip its wait for the store, which would let `make` miss it after a stall.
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
    a = rig.mount("a", prefix=rig.container(), env=rig.proxy(lambda method, path, headers, forward: forward() if may_store[0] or "/log/" not in path else None))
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
