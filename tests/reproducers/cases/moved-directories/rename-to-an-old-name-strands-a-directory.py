"""A directory that another mount has moved keeps its `flock` and its path here, after a rename on this mount has taken its old name."""
import fcntl
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    for name in "build", "new":
        (a / name).mkdir()
    held = os.open(a / "build", os.O_RDONLY)
    fcntl.flock(held, fcntl.LOCK_EX)
    os.rename(b / "build", b / "old")
    os.rename(a / "new", a / "build")
    try:
        fcntl.flock(os.open(a / "old", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        rig.expect(False, "one directory was locked twice")
    except BlockingIOError:
        pass
    path = os.readlink(f"/proc/self/fd/{held}")
    rig.expect(path == str(a / "old"), f"the moved directory's path is {path}")
