"""An fsync with nothing new of its own reports another mount's loss, though its mount once wrote to the file."""
import contextlib
import os
import signal
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    leader = os.open(b / "file", os.O_WRONLY | os.O_CREAT)
    if not CONTROL:
        os.write(leader, b"head")
    os.fsync(leader)
    os.pwrite(os.open(a / "file", os.O_WRONLY), b"body", 4)
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    with contextlib.suppress(OSError):
        os.fsync(leader)
        os.fsync(os.open(b / "file", os.O_RDONLY))
        found = (b / "file").read_bytes()
        rig.expect(found.endswith(b"body"), f"an old and a new descriptor's fsyncs succeeded, and the file holds {found!r}")
