"""A kill loses a program's writes to a new file, and somebody then uses the file's name. A `sendfile` from the program's descriptor does not end as if the file were empty."""
import contextlib
import os
import subprocess

from lost_extensions import kill_daemon, mount_with_table, rejoin, saved_bytes


def run(rig):
    path = mount_with_table(rig) / "scratch"
    os.write(scratch := os.open(path, os.O_RDWR | os.O_CREAT), b"new")
    kill_daemon(rig)
    for name, use in ("stat", lambda: os.stat(path)), ("listing", lambda: [it.stat() for it in os.scandir(path.parent)]), ("open", lambda: os.open(path, os.O_RDWR)):
        if name == "open":
            rejoin(rig)
        use()
        with contextlib.suppress(OSError):
            sent = os.sendfile(os.pipe()[1], scratch, 0, 99)
            rig.expect(sent == 3, f"after a {name} it sent {sent} bytes of 3, with no error")
    with contextlib.suppress(OSError):
        os.close(scratch)
    size = subprocess.run(["stat", "--format", "%s", path], check=True, capture_output=True).stdout
    rig.expect((size, saved_bytes(path)) == (b"0\n", b""), f"once that was closed, a new program saw the size {size}")
