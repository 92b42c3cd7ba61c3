"""Under a daemon in a container, root must be able to move a user's file between sticky directories, while another mount keeps changing their owners."""
import os
import subprocess
import sys
import time

GIVE_AWAY = """import os
print(flush=True)
while True:
    for user in 1, 2: os.chown("here", user, user), os.chown("there", user, user)"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
    for name in "here", "there":
        (a / name).mkdir(), (a / name).chmod(0o1777)
    (b / "here/moved").touch(), os.chown(a / "here/moved", 5, 5)
    rival = subprocess.Popen([sys.executable, "-c", GIVE_AWAY], cwd=a, stdout=subprocess.PIPE)
    rival.stdout.readline()
    deadline = time.monotonic() + 3
    try:
        while time.monotonic() < deadline:
            os.rename(b / "here/moved", b / "there/moved"), os.rename(b / "there/moved", b / "here/moved")
    except OSError as error:
        rig.expect(False, f"rename gives {error.strerror}")
    rival.kill(), rival.wait()
