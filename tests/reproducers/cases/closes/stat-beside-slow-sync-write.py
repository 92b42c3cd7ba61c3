"""While one large synchronous write is waiting for a slow upload, a stat of its file neither fails nor waits for that call to end."""
import os
import threading
import time

from rig import may_fail


def run(rig):
    rig.start(latency="5")
    a, data = rig.mount("a"), os.urandom(1 << 20) * 400
    rig.control(bandwidth_mb=1)
    file = os.open(a / "file", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    threading.Thread(target=may_fail(os.write), args=(file, data), daemon=True).start()
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline and not rig.findings:
        began = time.monotonic()
        try:
            os.stat(a / "file")
        except OSError as error:
            rig.expect(False, f"stat failed with {error.strerror!r}")
        rig.expect(time.monotonic() - began < 3, f"a stat took {time.monotonic() - began:.1f} s")
        time.sleep(0.05)
    rig.kill("a")
