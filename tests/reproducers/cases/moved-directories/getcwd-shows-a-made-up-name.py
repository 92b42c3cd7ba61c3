"""Once a call in a directory that another mount has moved has returned, `getcwd` gives its true path or fails."""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old/work").mkdir(parents=True)
    (a / "new").mkdir()
    os.chdir(a / "old/work")
    (b / "old/work").rename(b / "new/work")
    (b / "new/work").rmdir()
    os.stat(".")
    try:
        rig.expect(False, f"the path of a directory that has been moved and removed is {os.getcwd()}")
    except FileNotFoundError:
        pass
