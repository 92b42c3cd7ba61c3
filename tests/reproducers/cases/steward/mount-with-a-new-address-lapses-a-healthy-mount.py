"""A mount whose machine has got a new IP address can take over from a stalled steward, and the other mounts join it there."""
import os
import signal
import threading
import time

from rig import sh

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    _, moved, healthy = rig.mount("steward"), rig.mount("moved"), rig.mount("healthy")
    if not CONTROL:
        sh(*rig.host("moved"), "sh", "-c", "ip addr flush dev eth0; ip addr add 10.200.0.50/24 dev eth0")
    log = os.open(healthy / "log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"accepted")
    for _ in range(5):
        (moved / "file").write_text("it works with its new address")
        time.sleep(1)
    rig.pause("steward")
    threading.Timer(5, os.kill, (rig.pids["steward"], signal.SIGCONT)).start()
    (moved / "file").write_text("it needs a steward")
    time.sleep(6)
    began = time.monotonic()
    try:
        os.fsync(log)
    except OSError as error:
        rig.expect(False, f"an fsync on a mount that no fault struck gave {error.strerror} after {time.monotonic() - began:.0f} s")
