"""A file that is written afresh while the mount that lost its writes is stalled can be linked, synced and opened up afterwards."""
import contextlib
import os
import signal
import time

from lost_extensions import rejoin

CONTROL = os.environ.get("CONTROL") == "1"


def sync(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    file = os.open(a / "file", os.O_WRONLY | os.O_CREAT, 0o600)
    os.fsync(file)
    os.write(file, b"first try")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.close(file)
    rejoin(rig)
    rig.pids["a"] = int((rig.home / "a.pid").read_text())
    if not CONTROL:
        rig.pause("a")
    (b / "file").write_text("second try")
    sync(b / "file"), (b / "file").chmod(0o640)
    time.sleep(3)
    rig.resume("a")
    assert (a / "file").read_text() == "second try"
    time.sleep(1)
    for call, *rest in (os.chmod, 0o644), (os.link, b / "link"), (sync,):
        try:
            call(b / "file", *rest)
        except OSError as error:
            rig.expect(False, f"{call.__name__} of a file that was saved afresh gave {error.strerror}")
