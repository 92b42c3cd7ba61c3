"""Below a directory in a layer of overlayfs that another mount has moved, `getcwd` shows no name that never was."""
import contextlib
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old/work/inner").mkdir(parents=True)
    (a / "new").mkdir()
    rig.overlay(a)
    os.chdir(a / "old/work/inner")
    (b / "old/work").rename(b / "new/work")
    os.stat("..")
    with contextlib.suppress(OSError):
        path = os.getcwd()
        rig.expect(path.endswith("/work/inner"), f"the path is {path}")
