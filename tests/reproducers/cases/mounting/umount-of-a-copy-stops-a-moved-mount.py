"""A directory above a mount has been renamed. `tarn umount` in a copy of the mount namespace still fails while a program is using
the daemon's own mount, and stops the daemon once that is idle.
"""
import os

from rig import Bug

COPIED = ("unshare", "--mount")


def run(rig):
    rig.start(latency="5")
    (rig.home / "before").mkdir()
    rig.mount("before/a")
    mount = (rig.home / "before").rename(rig.home / "after") / "a"
    (mount / "notes").write_text("old")
    file = os.open(mount / "notes", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"new")

    status = rig.tarn("umount", mount, prefix=COPIED).returncode
    try:
        os.close(file)
    except OSError as error:
        raise Bug(f"after `tarn umount` of the copy exited with {status}, a close on the main mount gives {error.strerror}")
    rig.expect(status != 0, "it succeeded, though the daemon is still serving")
    done = rig.tarn("umount", mount, prefix=COPIED)
    rig.expect(done.returncode == 0 and not rig.alive("before/a"), f"an idle mount is not stopped: {done.stderr}")
    rig.expect((rig.mount("b") / "notes").read_text() == "new", "the file was not saved")
