"""A descriptor that has failed for good does not make every later `syncfs` fail."""
import contextlib
import os
import signal
import subprocess
import time

from lost_extensions import rejoin


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    log = os.open(a / "log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"a line")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.fsync(log)
        raise AssertionError("the kill lost nothing")
    if os.environ.get("CONTROL"):
        with contextlib.suppress(OSError):
            os.close(log)
    rejoin(rig)
    (a / "other").write_text("saved")
    statuses = [subprocess.run(["sync", "-f", a / "other"], check=False, timeout=60).returncode for _ in range(6)]
    assert statuses[0], "syncfs does not reach the daemon"
    rig.expect(not any(statuses[2:]), f"six runs of `sync -f` after one loss gave the statuses {statuses}")
