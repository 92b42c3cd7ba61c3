"""In an outage, on a busy machine, a rename waits for well over 40 s if it is queued behind a script whose every swap of directories is a new process.

Cause: only the thread whose time has run out gives way to the waiter that the kernel has woken. The next process takes the rename lock first, and has a fresh deadline (`dispatch/queues.rs`).
Possible fix: have any call that begins just after such a timeout give way too.
"""
import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

SWAP = """
#include <fcntl.h>
#include <stdio.h>
int main(int count, char **words) { return renameat2(AT_FDCWD, words[1], AT_FDCWD, words[2], RENAME_EXCHANGE); }
"""


def run(rig):
    rig.start(latency="5")
    may_store, swapper = [True], rig.compile(SWAP)
    a = rig.mount("a", env=rig.proxy(lambda method, path, headers, forward: forward() if may_store[0] or "/log/" not in path else None))
    for directory in "staging/it", "live/it", "from/it", "to":
        (a / directory).mkdir(parents=True)
    (a / "synced").write_text("so far")
    busy, *_ = sorted(os.sched_getaffinity(0))

    def swap():
        for _ in range(2):
            subprocess.run([swapper, a / "staging/it", a / "live/it"])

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
