"""A rename that waits out an outage, and then waits for a stalled mount's unsaved file, returns by its deadline."""
import contextlib
import os
import threading
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    os.write(os.open(a / "next", os.O_WRONLY | os.O_CREAT), b"new")
    time.sleep(2)
    rig.control(down=not CONTROL)
    threading.Timer(26, lambda: rig.control(down=False)).start()
    rig.pause("a")
    began = time.monotonic()
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    waited = time.monotonic() - began
    rig.expect(waited < 43, f"the rename waited for {waited:.0f} s")
