"""Below a moved directory whose new name a program has used without its node following, `getcwd` shows no name that never was.

Here that is a directory in a layer of overlayfs. One that busy parents have kept from following is the same.
"""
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
    os.open(a / "new/work", os.O_RDONLY)
    os.stat("..")
    with contextlib.suppress(OSError):
        path = os.getcwd()
        rig.expect(path.endswith("/work/inner"), f"the path is {path}")
