"""A kill loses a program's writes. Its `shutil.copyfile` of that file then succeeds, and empties a saved document.

Cause: the lookup gives the kernel the committed size, at which `sendfile` ends without a request. A `read` would give EIO.
A possible fix: lose no write at a kill, by keeping staged bytes in the estate.
"""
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
        rig.expect(found == b"new", f"the copy succeeded, and left {found}")
