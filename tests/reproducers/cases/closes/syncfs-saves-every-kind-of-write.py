"""`syncfs` saves open files, mappings and deferred closes. In an outage it succeeds if nothing is unsaved, and otherwise fails."""
import ctypes
import errno
import mmap
import os

libc = ctypes.CDLL(None, use_errno=True)


def syncfs(descriptor):
    return ctypes.get_errno() if libc.syncfs(descriptor) else 0


def run(rig):
    rig.start()
    a = rig.mount("a", "--async-close")
    for name in "mapped", "rewritten":
        (a / name).write_bytes(b"old")
    for name in "rewritten", *map(str, range(300)):
        os.write(os.open(a / name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b"new")
    mapped = mmap.mmap(os.open(a / "mapped", os.O_RDWR), 0)
    mapped[:] = b"new"
    (a / "deferred").write_bytes(b"new")
    assert syncfs(os.open(a, os.O_RDONLY)) == 0
    rig.kill("a")
    b = rig.mount("b")
    saved = sum(path.read_bytes() == b"new" for path in b.iterdir())
    rig.expect(saved == 303, f"{saved} of 303 files outlived the kill")

    root = os.open(b, os.O_RDONLY)
    assert syncfs(root) == 0
    rig.cut("b")
    rig.expect(syncfs(root) == 0, "it failed with nothing to save")
    rig.heal("b")
    file = os.open(b / "rewritten", os.O_WRONLY)
    os.write(file, b"one")
    rig.control(down=True)
    rig.expect(syncfs(root) == errno.EIO, "it did not fail, though it could not save a write")
