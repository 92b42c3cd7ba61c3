"""In an outage, a call with a path has a deadline of its own, even if it begins just as another thread's call runs out of time."""
import contextlib
import os
import threading
import time

TIMEOUT = 120


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").touch()
    time.sleep(5)
    rig.control(down=True)
    time.sleep(4)

    def look():
        with contextlib.suppress(OSError):
            os.stat(a / "file")

    first = threading.Thread(target=look)
    first.start()
    first.join()
    threading.Timer(3, lambda: rig.control(down=False)).start()
    began = time.monotonic()
    try:
        os.stat(a / "file")
    except OSError as error:
        rig.expect(False, f"a stat failed after {time.monotonic() - began:.1f} s: {error.strerror}")
