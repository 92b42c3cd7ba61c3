"""An open for writing does not fail with ESTALE while a mount that is back from a stall is storing its changes again.

The file has nothing to do with those changes. The mode of its directory is set again and again meanwhile, which looks like a move to an open that checks its lookup.
"""
import os
import subprocess
import sys
import threading
import time

OPENER = """
import os, sys, time
end = time.monotonic() + 2.5
while time.monotonic() < end:
    os.close(os.open(sys.argv[1], os.O_WRONLY))
    time.sleep(0.001)
"""


def run(rig):
    rig.start(latency="5")
    may_store, is_slow = threading.Event(), threading.Event()
    may_store.set()

    def route(method, path, headers, forward):
        if method == "PUT" and "/log/" in path and is_slow.is_set():
            time.sleep(0.4)
        return forward() if may_store.is_set() or "/log/" not in path else None

    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(route))
    (b / "work").mkdir(), (b / "work/out").write_text("")
    (a / "elsewhere").mkdir(), (a / "elsewhere/old").write_text("")
    may_store.clear()
    os.unlink(a / "elsewhere/old")
    rig.pause("a")
    os.listdir(b / "elsewhere")
    opener = subprocess.Popen([sys.executable, "-c", OPENER, b / "work/out"], stderr=subprocess.PIPE, text=True)
    time.sleep(0.2)
    is_slow.set(), may_store.set(), rig.resume("a")
    while opener.poll() is None:
        os.chmod(b / "work", 0o755), os.chmod(b / "work", 0o775)
    rig.expect(opener.returncode == 0, f"the open failed: {opener.stderr.read().splitlines()[-1:]}")
