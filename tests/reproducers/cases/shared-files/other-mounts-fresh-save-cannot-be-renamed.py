"""A file that has lost writes on one mount can be renamed there, once another mount has written it afresh."""
import contextlib
import os
import signal
import time

from lost_extensions import rejoin


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "out").mkdir()
    file = os.open(a / "out/file", os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(file, b"first try")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    with contextlib.suppress(OSError):
        os.close(file)
        raise AssertionError("the kill lost nothing")
    rejoin(rig)
    ((a if os.environ.get("CONTROL") else b) / "out/file").write_text("second try")
    assert (a / "out/file").read_text() == "second try"
    for call, path, to in (os.chmod, "out/file", 0o755), (os.rename, "out/file", a / "out/final"), (os.rename, "out", a / "release"):
        try:
            call(a / path, to)
        except OSError as error:
            rig.expect(False, f"{call.__name__} of {path}, which has been saved afresh, gave {error.strerror}")
