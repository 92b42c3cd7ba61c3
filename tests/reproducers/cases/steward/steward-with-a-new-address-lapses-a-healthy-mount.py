"""When the steward's machine gets a new IP address, the only other mount finds it there, and keeps its open file's writes."""
import os
import time

from rig import sh


def run(rig):
    rig.start(latency="5")
    moved, healthy = rig.mount("moved"), rig.mount("healthy")
    log = os.open(healthy / "log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"accepted")
    sh(*rig.host("moved"), "sh", "-c", "ip addr flush dev eth0; ip addr add 10.200.0.50/24 dev eth0")
    for _ in range(8):
        (moved / "file").write_text("it works with its new address")
        time.sleep(1)
    try:
        os.fsync(log)
    except OSError as error:
        rig.expect(False, f"an fsync on a mount that no fault struck gave {error.strerror}")
    rig.expect((rig.mount("later") / "log").read_bytes() == b"accepted", "a new mount does not see the synced bytes")
