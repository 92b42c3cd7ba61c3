"""A new mount that advertises the steward's host from another network namespace takes that steward for dead, and lapses it.

Kind: hang-or-lapse
Cause: the port is closed there, and the steward's abstract socket is missing, just as after a crash (journal/newcomers.md).
Fix: record each mount's boot and namespace in the head, which needs a new level.
"""
import contextlib
import os
import time


def run(rig):
    rig.start(latency="5")
    file = os.open(rig.mount("first", "--advertise", "127.0.0.1") / "file", os.O_WRONLY | os.O_CREAT)
    os.write(file, b"work")
    with contextlib.suppress(RuntimeError):  # It cannot reach the steward, and may rightly refuse to mount.
        rig.mount("second", "--advertise", "127.0.0.1")
        time.sleep(3)
        rig.umount("second")
    try:
        os.fsync(file)
    except OSError as error:
        rig.expect(False, f"the first mount's fsync failed: {error.strerror}")
