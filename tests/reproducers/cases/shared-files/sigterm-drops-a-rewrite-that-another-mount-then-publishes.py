"""After SIGTERM has thrown away the rewrite of a secret, another mount's chmod does not show that secret to every user."""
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
