"""Under a daemon that may not trace its callers with Docker's usual capabilities, appends to a log in the root directory do not wait for a `rename` of that log."""
import contextlib
import os
import threading
import time


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a", prefix=[*rig.without_tracing(), "setpriv", "--bounding-set", "-dac_read_search"])
    end, stalls = time.monotonic() + 8, 0

    def rotate():
        while time.monotonic() < end:
            with contextlib.suppress(FileNotFoundError):
                os.rename(a / "log", a / "log.1")
            time.sleep(0.001)

    rotator = threading.Thread(target=rotate)
    rotator.start()
    while time.monotonic() < end:
        with open(a / "log", "ab", buffering=0) as log:
            began = time.monotonic()
            log.write(b"r" * 1000)
            stalls += time.monotonic() - began > 1.9
    rotator.join()
    rig.expect(stalls < 2, f"{stalls} appends took 2 s each")
