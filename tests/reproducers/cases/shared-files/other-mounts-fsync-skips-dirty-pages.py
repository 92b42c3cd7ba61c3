"""An fsync saves what a program on another mount has stored through a mapping."""
import mmap
import os


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old")
    pages = mmap.mmap(os.open(a / "file", os.O_RDWR), 0)
    pages[:] = b"new"
    os.fsync(os.open(b / "file", os.O_RDWR))
    found = (b / "file").read_text()
    rig.expect(found == "new", f"the file holds {found!r}")
