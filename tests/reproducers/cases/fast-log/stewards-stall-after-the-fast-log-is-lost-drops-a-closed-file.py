"""If the fast log is lost under running mounts, a closed file is saved even if the steward then stalls."""
import os
import subprocess
import time

import fast_logs

CONTROL = os.environ.get("CONTROL") == "1"
TIMEOUT = 300


def run(rig):
    log = fast_logs.start(rig, latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    time.sleep(3)
    (a / "file").write_bytes(b"saved")
    fast_logs.empty(rig, log, 0.3)
    if not CONTROL:
        rig.pause("a")
    subprocess.Popen(["mkdir", b / "other"])
    time.sleep(5)
    rig.resume("a")
    time.sleep(30)  # Three times what a checkpoint may take.
    rig.kill("a")
    rig.kill("b")
    while rig.tarn("move-log", rig.url, "--remove", "--accept-loss").returncode:
        time.sleep(5)  # It takes a dead mount for a live one for a minute.
    file = rig.mount("c") / "file"
    rig.expect(file.exists() and file.read_bytes() == b"saved", "a closed file is gone, though both mounts outlived the log by 35 s")
