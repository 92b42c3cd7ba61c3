"""Under a daemon in a container, `link` is quick and `fsetxattr` succeeds, if this mount last set the file's mode and another has then changed it."""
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
    began = time.monotonic()
    os.link(b / "directory/file", b / "directory/link")
    rig.expect(time.monotonic() - began < 3, f"the link took {time.monotonic() - began:.1f} s")
    with open(b / "other", "w") as file:
        os.fchmod(file.fileno(), 0o640)
        (a / "other").chmod(0o600)
        try:
            os.setxattr(file.fileno(), "user.note", b"")
        except OSError as error:
            rig.expect(False, f"fsetxattr failed: {error.strerror}")
