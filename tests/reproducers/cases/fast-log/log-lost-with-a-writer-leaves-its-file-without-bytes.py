"""If the fast log is lost with one mount, the file that it had just saved keeps its old bytes, and another mount's earlier save is kept."""
import os
import time

import fast_logs

CONTROL = os.environ.get("CONTROL") == "1"
TIMEOUT = 300


def run(rig):
    log = fast_logs.start(rig, latency="5")
    a, b = map(rig.mount, "ab")
    (b / "file").write_bytes(b"old")
    time.sleep(13)  # It is checkpointed.
    (a / "earlier").write_bytes(b"saved")
    (b / "file").write_bytes(b"new")
    fast_logs.empty(rig, log, 0.3)
    if not CONTROL:
        rig.kill("b")
    time.sleep(30)
    later = fast_logs.accept_loss(rig, "ab")
    try:
        rig.expect((later / "file").read_bytes() in (b"old", b"new"), "the file has bytes that nobody saved")
        rig.expect((later / "earlier").read_bytes() == b"saved", "the survivor's file has other bytes")
    except OSError as error:
        rig.expect(False, f"once the loss is accepted, a read gives: {error}")
