"""While the fast log is down, checkpointed files stay readable on every mount, even after one has stalled."""
import os
import subprocess
import time

import fast_logs

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    log = fast_logs.start(rig, latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (b / "file").write_text("saved")
    time.sleep(14)
    rig.control(log, down=True)
    if not CONTROL:
        rig.pause("b")
    readers = {"healthy": subprocess.Popen(["cat", a / "file"])}
    time.sleep(5)
    rig.resume("b")
    readers["stalled"] = subprocess.Popen(["cat", b / "file"])
    for name, reader in readers.items():
        rig.expect(reader.wait() == 0, f"the {name} mount could not read a checkpointed file")
