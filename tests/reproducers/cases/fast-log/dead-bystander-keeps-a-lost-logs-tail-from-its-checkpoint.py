"""If the fast log is lost under running mounts, a closed file is saved even if the steward stalls and a mount that had not written dies."""
import os
import subprocess
import time

import fast_logs

CONTROL = os.environ.get("CONTROL") == "1"
TIMEOUT = 300


def run(rig):
    log = fast_logs.start(rig, latency="5")
    a, b, _ = map(rig.mount, "abc")
    time.sleep(3)
    (a / "first").write_bytes(b"saved")
    (b / "second").write_bytes(b"saved")
    fast_logs.empty(rig, log, 0.3)
    rig.pause("a")
    if not CONTROL:
        rig.kill("c")
    subprocess.Popen(["mkdir", b / "other"])
    time.sleep(5)
    rig.resume("a")
    time.sleep(30)  # Three times what a checkpoint may take.
    later = fast_logs.accept_loss(rig, "abc")
    saved = {it.name: it.read_bytes() for it in later.iterdir() if it.is_file()}
    rig.expect(saved == {"first": b"saved", "second": b"saved"}, f"their writers outlived the log by 35 s, and the closed files are {saved}")
