"""The removal of a directory `NAME.lock` commits the open file `NAME`, with what was stored to a mapping of it. It commits no other file."""
import mmap
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for name in "data", "other":
        (a / name).write_text("old")
    data, other = (os.open(a / name, os.O_RDWR) for name in ("data", "other"))
    with mmap.mmap(data, 3) as mapping:
        (a / "data.lock").mkdir()
        mapping[:] = b"new"
        os.write(other, b"n")
        (a / "data.lock").rmdir()
        (b / "data.lock").mkdir()
        rig.expect((b / "data").read_text() == "new", "the next holder found the old bytes")
        rig.expect((b / "other").read_text() == "old", "another file was committed half written")
