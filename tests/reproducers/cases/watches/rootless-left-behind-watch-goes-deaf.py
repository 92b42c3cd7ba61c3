"""Under a daemon without root, a watch goes on hearing a directory that another mount has moved while its old parent stayed locked in the kernel.

The scene is that of `left-behind-watches-go-deaf` (journal/ends-of-moved-directories.md).
"""
import ctypes
import os
import select

import busy_parent
from ordinary_rights import ordinary_rights

IN_CREATE = 0x100


def watch_a_move(rig, there, here):
    (here / "old/work").mkdir(parents=True), (here / "new").mkdir()
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    libc.inotify_add_watch(events, bytes(here / "old/work"), IN_CREATE)
    (here / "old/work/control").mkdir()
    assert b"control" in os.read(events, 4096)
    inside = os.open(here / "old/work", os.O_PATH)
    with busy_parent.moved(rig, there, here):
        os.listdir(here / "new/work")
    os.stat(here / "new/work")
    os.path.exists(here / "old/work")
    os.stat(".", dir_fd=inside)
    (there / "new/work/made").mkdir()
    rig.expect(select.select([events], [], [], 3)[0] and b"made" in os.read(events, 4096), "the watch heard nothing")


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", env=ordinary_rights(rig))
    # The node sometimes follows after all.
    for name in "01234567":
        if not rig.findings:
            watch_a_move(rig, there / name, here / name)
