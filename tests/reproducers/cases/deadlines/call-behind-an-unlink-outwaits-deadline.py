"""On a mount that is cut off, an `fchmod` outwaits its deadline behind the removal of its lock file, which is waiting for the store.

Kind: hang-or-lapse
Promise: 67.
Cause: the first call waits out the outage, since it could only give a wrong answer, and holds the kernel's lock meanwhile (journal/failed-calls.md).
"""
import contextlib
import os
import subprocess
import sys
import threading
import time

TIMEOUT, CUT, BOUND = 120, 50, 45
CHANGE_MODE = """import os, sys, time
file = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True), input()
began = time.monotonic()
try:
    os.fchmod(file, 0o600)
finally:
    print(time.monotonic() - began, flush=True)"""


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    rig.mount("steward")
    a = rig.mount("a", env=held)
    (file := a / "index.lock").write_text("1")
    changer = subprocess.Popen([sys.executable, "-c", CHANGE_MODE, file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    changer.stdout.readline()
    may_store.clear()
    threading.Timer(0.5, lambda: (changer.stdin.write(b"\n"), time.sleep(0.1), rig.cut("a"))).start()
    threading.Timer(CUT, lambda: (may_store.set(), rig.heal("a"))).start()
    began = time.monotonic()
    with contextlib.suppress(OSError):
        file.unlink()  # It waits only in the thread that wrote the file.
    assert time.monotonic() - began > 30, "the removal did not wait"
    waited = float(changer.stdout.readline())
    rig.expect(waited < BOUND, f"an fchmod waited {waited:.0f} s in a cut of {CUT} s")
