"""A volume is bound, whole, at a second place. A copy of the mount namespace lists its mounts in the order of the tree, so there the bind mount
may come first. `tarn umount` there still refuses the bind mount, and accepts the directory that the daemon was started on.
"""
import os

from rig import Bug, sh

COPIED = ("unshare", "--mount")


def run(rig):
    rig.start(latency="5")
    earlier = rig.home / "earlier"
    earlier.mkdir()
    sh("mount", "-t", "tmpfs", "none", earlier)
    mount, bound = rig.mount("a"), earlier / "bound"
    (mount / "notes").write_text("old")
    bound.mkdir()
    sh("mount", "--bind", mount, bound)
    file = os.open(mount / "notes", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"new")

    status = rig.tarn("umount", bound, prefix=COPIED).returncode
    try:
        os.close(file)
    except OSError as error:
        raise Bug(f"after `tarn umount` of the bind mount exited with {status}, a close on the main mount gives {error.strerror}")
    done = rig.tarn("umount", mount, prefix=COPIED)
    rig.expect(done.returncode == 0, f"the daemon's own directory is refused: {done.stderr.splitlines()[:1]}")
    rig.expect((rig.mount("b") / "notes").read_text() == "new", "the file was not saved")
