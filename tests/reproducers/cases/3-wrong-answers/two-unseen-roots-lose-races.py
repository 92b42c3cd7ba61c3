"""Under a daemon in a container, root can get ESTALE if two of its programs change one inode, while another mount keeps changing its owner.

Nothing is changed by such a call, and it can be made again. With `hostPID` it does not happen.
Cause: the mount keeps the inode for a call's second try, and takes the other program's call for that (journal/bugs/unseen-root-loses-races.md).
Fix: keep it for the whole 300 ms, which would make other mounts wait that long after many an ordinary `chown`.
"""
import os
import subprocess
import sys
import threading
import time

GIVE_AWAY = "import os; print(flush=True)\nwhile True: os.chown('file', 1, 1); os.chown('file', 2, 2)"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    (a / "file").touch()
    rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY], cwd=a, stdout=subprocess.PIPE)
    rival.stdout.readline()
    deadline = time.monotonic() + 3

    def change():
        while time.monotonic() < deadline and not rig.findings:
            try:
                os.chmod(b / "file", 0o644)
            except OSError as error:
                rig.expect(False, f"chmod gives {error.strerror}")

    other = threading.Thread(target=change)
    other.start(), change(), other.join()
    rival.kill(), rival.wait()
