"""A worker's mount loses its writes, and the worker's fsync says so. So does that of a descriptor that was open on another mount throughout."""
import contextlib
import os
import signal
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "file").touch()
    leader = os.open((a if CONTROL else b) / "file", os.O_RDWR)
    worker = os.open(a / "file", os.O_WRONLY)
    os.write(worker, b"body")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    with contextlib.suppress(OSError):
        os.fsync(worker)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.fsync(leader)
        found = (b / "file").read_bytes()
        rig.expect(found == b"body", f"the fsync of a descriptor that was open during the loss succeeded, and the file holds {found!r}")
