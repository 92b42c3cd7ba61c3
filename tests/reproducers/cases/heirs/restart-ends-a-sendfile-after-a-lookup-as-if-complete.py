"""A kill loses a program's writes to a new file, and somebody then uses the file's name. A `sendfile` from the program's descriptor ends as if the file were empty.

Kind: wrong-answer
Cause: the lookup gives the kernel the committed size, at which `sendfile` ends without a request. A `read` would give EIO.
A possible fix: keep the written size in the kernel for as long as that descriptor is open.
"""
import contextlib
import os

from lost_extensions import kill_daemon, mount_with_table


def run(rig):
    point = mount_with_table(rig)
    os.write(scratch := os.open(point / "scratch", os.O_RDWR | os.O_CREAT), b"new")
    kill_daemon(rig)
    os.stat(point / "scratch")
    with contextlib.suppress(OSError):
        sent = os.sendfile(os.pipe()[1], scratch, 0, 99)
        rig.expect(sent == 3, f"it sent {sent} bytes of 3, with no error")
