"""SIGTERM throws away a rewrite of a secret. Another mount's chmod then succeeds, and shows the secret to every user.

Kind: broken-promise
Promise: 131 and 134. Row 80 lets the file keep its old bytes, but the daemon knows of that loss, and its writer lives on.
Cause: a mount that says goodbye is struck off the register like one that has crashed, and the rewrites that it abandons are not announced.
Possible fix: announce them as losses before the goodbye.
"""
import contextlib
import os
import signal
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").touch(0o600)
    (a / "file").write_text("secret")
    os.write(os.open(a / "file", os.O_WRONLY | os.O_TRUNC), b"public")
    if not CONTROL:
        os.kill(rig.pids["a"], signal.SIGTERM)
    time.sleep(5)
    with contextlib.suppress(OSError):
        (b / "file").chmod(0o644)
        found = (b / "file").read_text()
        rig.expect(found == "public", f"the chmod opened {found!r} to every user")
