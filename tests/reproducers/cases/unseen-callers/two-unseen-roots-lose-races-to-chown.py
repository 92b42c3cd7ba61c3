"""Under a daemon in a container, two of root's programs must be able to change one inode's owner, while another mount keeps changing it too."""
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
                os.chown(b / "file", 3, 3)
            except OSError as error:
                rig.expect(False, f"chown gives {error.strerror}")

    other = threading.Thread(target=change)
    other.start(), change(), other.join()
    rival.kill(), rival.wait()
