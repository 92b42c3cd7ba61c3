"""A change to `..` never reaches the volume's root instead, in a directory that another mount has moved to where the daemon cannot go."""
import contextlib
import os
import shutil


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old/work").mkdir(parents=True)
    (a / "new").mkdir()
    os.chdir(a / "old/work")
    (b / "old/work").rename(b / "new/work")
    shutil.rmtree(b / "new")

    def root():
        stat = b.stat()
        return oct(stat.st_mode), stat.st_uid, stat.st_mtime, os.listxattr(b)

    calls = {"chmod": [0o700], "chown": [1000, 1000], "utime": [(1, 1)], "setxattr": ["trusted.note", b"x"]}
    for call, arguments in calls.items():
        before = root()
        with contextlib.suppress(OSError):
            getattr(os, call)("..", *arguments)
        rig.expect(root() == before, f"{call} of .. changed the root from {before} to {root()}")
