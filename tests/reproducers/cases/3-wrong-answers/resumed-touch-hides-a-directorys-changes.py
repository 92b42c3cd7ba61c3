"""A directory's times go back to before a confirmed create, when a mount that had just touched it is back from a short stall.

The directory then has exactly the times that it had before that create, so whatever trusts them, as git's untracked cache does, never sees the new file.
A create changes only its mount's tally, which is no premise of the touch. The redo begins a new generation of tallies, and so hides that one.
It could date the directory afresh, or conflict, if the other tallies have changed.
"""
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
        return
    rig.expect(times(b / "directory") > before, "the directory has a new file, and the times that it had before")
