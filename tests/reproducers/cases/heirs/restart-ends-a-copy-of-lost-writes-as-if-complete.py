"""A kill loses a program's writes. Its `copy_file_range` and `sendfile` from their descriptor do not then end as if the file were empty."""
import contextlib
import os

from lost_extensions import kill_daemon

NEW = b"the new document"


def run(rig):
    rig.start(latency="2")
    point = rig.mount("a", "--restart")
    ways = {"copy_file_range": lambda source, target: os.copy_file_range(source, target, 99, 0),
            "sendfile": lambda source, target: os.sendfile(target, source, 0, 99)}
    (point / "document").write_bytes(b"saved")
    scratch = os.open(point / "scratch", os.O_RDWR | os.O_CREAT)
    os.write(scratch, NEW)
    kill_daemon(rig)
    for name, copy in ways.items():
        with contextlib.suppress(OSError):
            with open(point / "document.new", "wb") as target:
                copy(scratch, target.fileno())
                os.fsync(target)
            (point / "document.new").rename(point / "document")
        found = (point / "document").read_bytes()
        rig.expect(found in (b"saved", NEW), f"a save by {name} succeeded, and left {found}")
