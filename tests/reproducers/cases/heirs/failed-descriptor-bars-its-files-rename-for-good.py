"""A file can be renamed once its loss has been reported, even while a descriptor that a kill has failed stays open."""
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
    rejoin(rig)
    assert subprocess.run(["sync", a / "log"], check=False, timeout=60).returncode, "the kill lost nothing"
    with contextlib.suppress(OSError):
        (os.close if os.environ.get("CONTROL") else os.fsync)(log)
    (a / "log").write_text("afresh")
    try:
        os.rename(a / "log", a / "log.1")
    except OSError as error:
        rig.expect(False, f"after `sync FILE` and a fresh save, the rename gave {error.strerror}")
