"""A mount that is cut off from the others takes over as their steward stalls. They take the office back, and an idle one keeps its writes."""
import os
import signal
import threading
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    _, lonely, healthy = rig.mount("steward"), rig.mount("lonely"), rig.mount("healthy")
    log = os.open(healthy / "log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"accepted")
    for _ in range(5):
        time.sleep(1)
        (lonely / "file").write_text("it is at work")
    if not CONTROL:
        rig.cut("lonely", store=False)
    rig.pause("steward")
    threading.Timer(5, os.kill, (rig.pids["steward"], signal.SIGCONT)).start()
    threading.Thread(target=(lonely / "file").write_text, args=("it needs a steward",), daemon=True).start()
    time.sleep(10)
    began = time.monotonic()
    try:
        os.fsync(log)
    except OSError as error:
        lapsed = [name for name in ("steward", "lonely", "healthy") if "has lapsed" in rig.log(name)]
        rig.expect(False, f"an fsync on a mount that no fault struck gave {error.strerror} after {time.monotonic() - began:.0f} s; lapsed: {lapsed}")
