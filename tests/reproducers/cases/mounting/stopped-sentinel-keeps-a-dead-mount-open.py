"""If a daemon is stopped together with its sentinel, and then killed alone, calls on its mount fail and do not hang. Being continued ends nothing."""
import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path


def run(rig):
    rig.start(latency="5")
    a, daemon = rig.mount("a"), rig.pids["a"]
    rig.pids["sentinel"] = int(Path(f"/proc/{daemon}/task/{daemon}/children").read_text())
    for switch in rig.pause, rig.resume:
        switch("sentinel"), switch("a")
    time.sleep(0.5)
    (a / "file").write_bytes(b"still served")

    rig.pause("sentinel"), rig.pause("a")
    os.kill(daemon, signal.SIGKILL)
    call = ThreadPoolExecutor().submit(os.stat, a / "file")
    if rig.expect(wait([call], 10).done, "a stat hangs on a mount whose daemon has been killed"):
        assert call.exception().errno in (errno.ENOTCONN, errno.ECONNABORTED)
