"""Under a daemon in a container, root gets no ESTALE from `rename` or `link`, while another mount keeps changing the owners of both inodes that the call names."""
import os
import subprocess
import sys
import time

GIVE_AWAY = """import os, sys
print(flush=True)
while True:
    for user in 1, 2:
        for path in sys.argv[1:]: os.chown(path, user, user)"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    (a / "here").mkdir(), (a / "there").mkdir(), (b / "here/moved").touch(), (a / "file").touch()
    for what, other, calls in [("rename", "there", lambda: (os.rename(b / "here/moved", b / "there/moved"), os.rename(b / "there/moved", b / "here/moved"))),
                               ("link", "file", lambda: (os.link(b / "file", b / "here/link"), os.unlink(b / "here/link")))]:
        rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY, a / "here", a / other], stdout=subprocess.PIPE)
        rival.stdout.readline()
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            try:
                calls()
            except OSError as error:
                rig.expect(False, f"{what} gives {error.strerror}")
                break
        rival.kill(), rival.wait()
