"""A program overwrites a private file's secret, and makes the file public. If a daemon with `--restart` is killed in between, the old bytes get neither that mode nor the new time."""
import contextlib
import os
import signal
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "file").touch(0o600)
    (a / "file").write_text("secret")
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"public")
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    with contextlib.suppress(OSError):
        os.utime(file, (1000, 1000))
    with contextlib.suppress(OSError):
        os.fchmod(file, 0o644)
    found, info = (b / "file").read_text(), (b / "file").stat()
    rig.expect(found == "public" or not info.st_mode & 0o4, f"anybody may read the file, which holds {found!r}")
    rig.expect(found == "public" or info.st_mtime != 1000, "the old bytes have the time that was meant for the new")
