"""Under a daemon in a container, `link` is quick on a file that this mount has just made and another has then changed."""
import os
import subprocess
import time


def run(rig):
    rig.start(latency="5")
    container = subprocess.Popen(["unshare", "--pid", "--fork", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    container.stdout.readline()
    a, b = rig.mount("a"), rig.mount("b", prefix=["nsenter", f"--pid=/proc/{container.pid}/ns/pid_for_children"])
    (b / "directory").mkdir()
    (b / "directory/closed").touch()
    os.write(os.open(b / "directory/open", os.O_WRONLY | os.O_CREAT), b"written")
    for name in "closed", "open":
        (a / "directory" / name).chmod(0o600)
        began = time.monotonic()
        os.link(b / "directory" / name, b / "directory" / f"{name}-link")
        rig.expect(time.monotonic() - began < 3, f"a link to the {name} file took {time.monotonic() - began:.1f} s")
