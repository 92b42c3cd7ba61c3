"""On a mount that is cut off, an `fchmod` keeps to one deadline, though it is queued behind a rename into its directory that is waiting for the store."""
import os
import subprocess
import sys
import threading
import time

from rig import may_fail

TIMEOUT, CUT, BOUND = 120, 50, 45
CHANGE_MODE = """import os, sys, time
file = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True), input()
began = time.monotonic()
try:
    os.fchmod(file, 0o700)
finally:
    print(time.monotonic() - began, flush=True)"""


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    rig.mount("steward")
    a = rig.mount("a", env=held)
    (a / "target").mkdir()
    (a / "target/current").write_text("1"), (a / "file").write_text("2")
    os.utime(a / "file", (1, 1))
    changer = subprocess.Popen([sys.executable, "-c", CHANGE_MODE, a / "target"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    changer.stdout.readline()
    may_store.clear()
    threading.Thread(target=may_fail(os.rename), args=[a / "file", a / "target/current"]).start()
    time.sleep(0.2)
    changer.stdin.write(b"\n"), time.sleep(0.1)
    rig.cut("a")
    threading.Timer(CUT, lambda: (may_store.set(), rig.heal("a"))).start()
    waited = float(changer.stdout.readline())
    rig.expect(waited < BOUND, f"an fchmod waited {waited:.0f} s in a cut of {CUT} s")
