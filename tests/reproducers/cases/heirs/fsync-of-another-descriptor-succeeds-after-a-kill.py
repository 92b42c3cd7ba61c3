"""A write that a daemon's kill has lost fails the next fsync of every descriptor that was open on its file."""
import contextlib
import os
import signal
import time


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    (a / "table").write_bytes(b"old")
    writer, checkpointer = os.open(a / "table", os.O_RDWR), os.open(a / "table", os.O_RDWR)
    os.write(writer, b"new")
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.fsync(writer)
    try:
        os.fsync(checkpointer)
    except OSError:
        return
    saved = (rig.mount("b") / "table").read_bytes()
    rig.expect(saved == b"new", f"the first fsync of a descriptor that was open all along succeeded, but the file holds {saved}")
