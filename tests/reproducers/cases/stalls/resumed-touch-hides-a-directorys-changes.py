"""A directory's times stay later than they were before a confirmed create, when a mount that had just touched it is back from a short stall."""
import os

STALLS = True


def times(path):
    stat = os.stat(path)
    return stat.st_mtime_ns, stat.st_ctime_ns


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "directory").mkdir(), (a / "directory/first").write_text("")
    os.utime(a / "directory")
    before = times(a / "directory")
    if STALLS:
        rig.pause("a")
    (b / "directory/second").write_text("work")
    rig.resume("a")
    try:
        (a / "afterwards").write_text("")
    except OSError:
        rig.expect(False, "one short pause lapsed the mount")
    rig.expect(times(b / "directory") > before, "the directory has a new file, and the times that it had before")
