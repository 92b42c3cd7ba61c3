"""Under a daemon in a container, root gets no ESTALE from `mkdir`, `rmdir` or `link`, while another mount keeps changing the owner of the directory or the file."""
import os
import subprocess
import sys
import time

GIVE_AWAY = "import os, sys; print(flush=True)\nwhile True: os.chown(sys.argv[1], 1, 1); os.chown(sys.argv[1], 2, 2)"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    (a / "directory").mkdir(), (a / "file").touch()
    for contested, calls in [("directory", lambda: (os.mkdir(b / "directory/new"), os.rmdir(b / "directory/new"))),
                             ("file", lambda: (os.link(b / "file", b / "link"), os.unlink(b / "link")))]:
        rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY, a / contested], stdout=subprocess.PIPE)
        rival.stdout.readline()
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            try:
                calls()
            except OSError as error:
                rig.expect(False, f"a call on the {contested} gives {error.strerror}")
                break
        rival.kill(), rival.wait()
