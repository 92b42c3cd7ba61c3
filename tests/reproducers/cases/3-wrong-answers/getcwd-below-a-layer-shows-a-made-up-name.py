"""Below a moved directory whose node gets no new name, `getcwd` shows a name that never was, for good.

Here that is a directory in a layer of overlayfs. One that a stand-in has left behind is the same.
Cause: crates/fuse/src/namespace/moves.rs has the kernel drop the made-up name, but `getcwd` checks only the last name of a path.
Fix: unknown. See journal/bugs/getcwd-shows-a-made-up-name.md.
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
    os.stat("..")
    with contextlib.suppress(OSError):
        path = os.getcwd()
        rig.expect(path.endswith("/work/inner"), f"the path is {path}")
