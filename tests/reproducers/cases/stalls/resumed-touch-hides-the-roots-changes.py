"""The root directory's times show a confirmed create, though a mount that had just touched it is back from a short stall."""
import os

STALLS = True


def times(path):
    stat = os.stat(path)
    return stat.st_mtime_ns, stat.st_ctime_ns


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "elsewhere").mkdir(), (a / "first").write_text("")
    os.utime(a)
    before = times(a)
    if STALLS:
        rig.pause("a")
    (b / "second").write_text("work")
    rig.resume("a")
    try:
        (a / "elsewhere/afterwards").write_text("")
    except OSError:
        rig.expect(False, "one short pause lapsed the mount")
    rig.expect(times(b) > before, "the root has a new file, and the times that it had before")
