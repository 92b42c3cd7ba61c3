"""Under a daemon that may not trace its callers, root gets no ESTALE from calls that race with repeated changes among other users.

It removes a name that is being replaced in another user's sticky directory, and gives away a file whose owner another mount keeps changing.
"""
import errno
import os
import subprocess
import sys
import time

REPLACE = "import os; os.setuid(1001); print(flush=True)\nwhile True: os.mknod('new'); os.rename('new', 'file')"
GIVE_AWAY = "import os; print(flush=True)\nwhile True: os.chown('file', 1, 1); os.chown('file', 2, 2)"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    (a / "sticky").mkdir(), os.chown(a / "sticky", 1000, 1000), (a / "sticky").chmod(0o1777), (a / "file").touch()
    for what, rival, directory, call in [("unlink", REPLACE, a / "sticky", lambda: os.unlink(b / "sticky/file")),
                                         ("chown", GIVE_AWAY, a, lambda: os.chown(b / "file", 3, 3))]:
        rival = subprocess.Popen([sys.executable, "-c", rival], cwd=directory, stdout=subprocess.PIPE)
        rival.stdout.readline()
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            try:
                call()
            except OSError as error:
                if not rig.expect(error.errno == errno.ENOENT, f"{what} gives {error.strerror}"):
                    break
        rival.kill(), rival.wait()
