"""A kill loses a program's writes. Its `shutil.copyfile` of that file does not then empty a saved document."""
import contextlib
import os
import shutil

from lost_extensions import kill_daemon, mount_with_table


def run(rig):
    point = mount_with_table(rig)
    os.write(os.open(point / "scratch", os.O_RDWR | os.O_CREAT), b"new")
    kill_daemon(rig)
    with contextlib.suppress(OSError):
        shutil.copyfile(point / "scratch", point / "table")
    found = (point / "table").read_bytes()
    rig.expect(found in (b"saved", b"new"), f"the copy left {found}")
