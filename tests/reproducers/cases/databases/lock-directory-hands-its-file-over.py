"""The removal of a directory `NAME.lock` commits the open SQLite database `NAME`, with what was stored to a mapping of it.

It commits no other file, and no database for a user who may not write to it.
"""
import mmap
import os

HEADER_BYTES = 100
STRANGER = 1000


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    a.chmod(0o1777)
    for name in "data", "other":
        (a / name).write_text("old".ljust(512))
    data, other = (os.open(a / name, os.O_RDWR) for name in ("data", "other"))
    # SQLite begins so, and before 3.31 it did not ask for `O_NOFOLLOW`.
    os.pread(data, HEADER_BYTES, 0)

    def lock_and_unlock(name):
        (a / f"{name}.lock").mkdir()
        (a / f"{name}.lock").rmdir()

    def seen(name):
        return (b / name).read_text().strip()

    with mmap.mmap(data, 3) as mapping:
        (a / "data.lock").mkdir()
        mapping[:] = b"new"
        os.write(other, b"n")
        (a / "data.lock").rmdir()
        (b / "data.lock").mkdir()
        rig.expect(seen("data") == "new", "the next holder found the old bytes")
        rig.expect(seen("other") == "old", "another file was committed half written")
        (b / "data.lock").rmdir()
    lock_and_unlock("other")
    rig.expect(seen("other") == "old", "a file that is no database was committed half written")
    os.pwrite(data, b"X", 0)
    rig.tenant(STRANGER, lambda: lock_and_unlock("data"))
    rig.expect(seen("data") == "new", "a stranger committed a database")
