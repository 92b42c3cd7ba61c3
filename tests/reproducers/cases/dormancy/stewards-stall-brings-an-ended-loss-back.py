"""A mount loses a file's writes and falls asleep, and `sync FILE` on the steward accepts the file. A stall of the steward wakes the sleeper, and does not bar the file again."""
import contextlib
import os
import signal
import subprocess
import time

from sleepers import await_sleep

CONTROL = os.environ.get("CONTROL") == "1"
TIMEOUT = 200


def run(rig):
    rig.start(latency="5")
    steward, a = rig.mount("steward"), rig.mount("a", "--restart")
    file = os.open(a / "next", os.O_WRONLY | os.O_CREAT)
    (a / "file").write_text("old")
    os.write(file, b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.close(file)  # As at an exit, where nobody hears of it.
    await_sleep(rig, a)
    syncs = [subprocess.run(["sync", steward / "next"], check=False, capture_output=True).returncode for _ in range(2)]
    assert syncs == [1, 0], syncs
    with open(steward / "next", "a") as log:
        log.write("saved")
    if not CONTROL:
        rig.pause("steward"), time.sleep(7), rig.resume("steward")
    time.sleep(5)
    try:
        (steward / "next").rename(steward / "file")
    except OSError as error:
        rig.expect(False, f"the rename of a file whose loss an fsync had reported gave: {error.strerror}")
