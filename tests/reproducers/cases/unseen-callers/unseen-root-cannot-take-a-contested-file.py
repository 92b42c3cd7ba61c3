"""Under a daemon in a container, root gets no ESTALE from a `chown` to root, while other mounts keep giving the file to root and away again."""
import os
import subprocess
import sys
import time

GIVE_AWAY = "import os; print(flush=True)\nwhile True: os.chown('file', 0, 0); os.chown('file', 2, 2)"


def run(rig):
    rig.start(latency="5")
    others, b = [rig.mount(name) for name in "acd"], rig.mount("b", prefix=rig.container())
    (b / "file").touch()
    rivals = [subprocess.Popen([sys.executable, "-c", GIVE_AWAY], cwd=other, stdout=subprocess.PIPE) for other in others]
    for rival in rivals:
        rival.stdout.readline()
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        try:
            os.chown(b / "file", 0, 0)
        except OSError as error:
            rig.expect(False, f"chown gives {error.strerror}")
            break
    for rival in rivals:
        rival.kill(), rival.wait()
