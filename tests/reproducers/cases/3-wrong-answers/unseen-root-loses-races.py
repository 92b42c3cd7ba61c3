"""Under a daemon in a container, root gets ESTALE from calls that race with repeated changes, where a local disk would succeed.

It shows for the removal of a name that is being replaced in another user's sticky directory, and for a `chown` of a file whose owner another
mount keeps changing. Nothing is changed by such a call, and it can be made again. With `hostPID` it does not happen.
Cause: the daemon cannot tell root from a user 0 without capabilities, so it sends the call back to the kernel (crates/fuse/src/permissions.rs), and
the kernel starts again only once. To presume the capability would bring back `unseen-root-is-taken-to-have-capabilities`.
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
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.container())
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
