"""A user who uses the mount as a layer of overlayfs, or pretends to, does not keep other users' locks from following their directories."""
import contextlib
import fcntl
import os
import subprocess

AS_USER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"]


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for path in "old/work", "new", "own/one", "own/two":
        (a / path).mkdir(parents=True)
    for path in "own", "own/one", "own/two":
        os.chown(a / path, 1000, 1000)
    (rig.home / "merged").mkdir()

    def pretend():
        for path in a, a / "old", a / "old/work", a / "own":
            with contextlib.suppress(OSError):
                os.getxattr(path, "user.overlay.opaque")

    rig.tenant(1000, pretend)
    # Not every machine lets a user do this.
    for layers in f"{a}/own/one:{a}/own/two", f"{a}/old:{a}/new":
        subprocess.run([*AS_USER, "unshare", "-Urm", "mount", "-t", "overlay", "none", "-o", f"lowerdir={layers}", rig.home / "merged"])

    fcntl.flock(os.open(a / "old/work", os.O_RDONLY), fcntl.LOCK_EX)
    (b / "old/work").rename(b / "new/work")
    rig.expect(subprocess.run(["flock", "-n", a / "new/work", "true"]).returncode == 1, "the directory's lock has two holders")
