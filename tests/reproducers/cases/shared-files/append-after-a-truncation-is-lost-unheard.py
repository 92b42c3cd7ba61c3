"""Another mount extends a file with `truncate`, and a kill then loses its writer's next append. That mount's rename replaces a saved file with zeros.

Kind: lost-data
Promise: 20, and docs/semantics.md: after a loss, "a `rename`, a `link` and a grant of access to the file give `EIO` on every mount".
Cause: `OpenFile::register` names the versions that lack the writes by `seen`, which an append does not refresh. So the loss is of
versions from before the truncation, and no other mount heeds it. A lapse in place of the kill does the same. A truncation that shrinks the file does not.
Possible fix: register the version that the mount has once it holds the token, or every version for an append.
"""
import contextlib
import os
import signal
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "file").write_text("old")
    log = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.fsync(log)
    os.truncate((a if CONTROL else b) / "log", 8)
    os.write(log, b"new")
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    with contextlib.suppress(OSError):
        (b / "log").rename(b / "file")
    found = (b / "file").read_text()
    rig.expect(found.endswith(("old", "new")), f"the rename replaced a saved file with {found!r}")
