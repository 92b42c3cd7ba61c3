"""Below a moved directory whose new name a program has used without its node following, `getcwd` shows a name that never was, for good.

Here that is a directory in a layer of overlayfs. One that busy parents have kept from following is the same.
Cause: the kernel has another node under the true name, and would detach what is mounted there if this one took it, even for a moment.
See journal/bugs/moved-directory-shows-a-made-up-name.md.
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
