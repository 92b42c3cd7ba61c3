"""A new mount that advertises the steward's host from another network namespace, with its port or another, does not take that steward for dead."""
import contextlib
import os
import time


def run(rig):
    rig.start(latency="5")
    file = os.open(rig.mount("first", "--advertise", "127.0.0.1", "--listen", "0.0.0.0:7000") / "file", os.O_WRONLY | os.O_CREAT)
    os.write(file, b"work")
    for port in 7001, 7000:
        with contextlib.suppress(RuntimeError):  # It cannot reach the steward, and may rightly refuse to mount.
            rig.mount("second", "--advertise", "127.0.0.1", "--listen", f"0.0.0.0:{port}")
            time.sleep(3)
            rig.umount("second")
    try:
        os.fsync(file)
    except OSError as error:
        rig.expect(False, f"the first mount's fsync failed: {error.strerror}")
