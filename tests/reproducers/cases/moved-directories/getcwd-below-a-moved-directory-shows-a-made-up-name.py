"""Below a directory that another mount has moved and removed, or moved out of the daemon's reach, `getcwd` shows no name that never was.

The last needs a kernel that takes FUSE names as long as a path.
"""
import contextlib
import os
import shutil
import subprocess


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")

    def check(name, hide):
        (a / name / "old/work/one/two").mkdir(parents=True)
        (a / name / "new/inner").mkdir(parents=True)
        places = [os.open(a / name / "old/work" / path, os.O_RDONLY) for path in (".", "one", "one/two")]
        (b / name / "old/work").rename(b / name / "new/inner/work")
        hide()
        for depth, place in enumerate(places):
            os.chdir(place)
            with contextlib.suppress(OSError):
                path = os.getcwd()
                rig.expect("/work" in path, f"{name}: at depth {depth} the path is {path[:80]}")

    check("removed", lambda: shutil.rmtree(b / "removed/new/inner/work"))
    check("orphaned", lambda: shutil.rmtree(b / "orphaned/new"))
    check("covered", lambda: subprocess.run(["mount", "-t", "tmpfs", "none", a / "covered/new"], check=True))
