"""Under a daemon in a container, `fsetxattr` takes 8 to 10 s and fails with ESTALE, if this mount last set the file's mode and another has then changed it.

Cause: the daemon cannot see that a caller outside its container has taken the reply to a SETATTR. The only other proof is that the
lock which that caller held has changed hands. The GETATTR that waits for it comes from a call that holds this very lock.

Fix: get that proof before another mount can change the file (journal/bugs/unseen-makers-file-stalls-link.md). The `link` here is quick.
"""
import os
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a, b = rig.mount("a"), rig.mount("b", prefix=["nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"])
    (b / "directory").mkdir()
    (b / "directory/file").touch()
    (a / "directory/file").chmod(0o600)
    began = time.time()
    os.link(b / "directory/file", b / "directory/link")
    rig.expect(time.time() - began < 3, f"the link took {time.time() - began:.1f} s")
    with open(b / "other", "w") as file:
        os.fchmod(file.fileno(), 0o640)
        (a / "other").chmod(0o600)
        try:
            os.setxattr(file.fileno(), "user.note", b"")
        except OSError as error:
            rig.expect(False, f"fsetxattr failed: {error.strerror}")
