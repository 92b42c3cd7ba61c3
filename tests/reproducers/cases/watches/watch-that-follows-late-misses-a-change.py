"""A watch on a moved directory hears a change that was made by a stand-in, though its own node has followed by the time that is stored."""
import ctypes
import os
import select

import busy_parent

IN_CREATE = 0x100


def run(rig):
    there, here = busy_parent.prepare(rig)
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    libc.inotify_add_watch(events, bytes(here / "old/work"), IN_CREATE)
    os.open(here / "old/work", os.O_RDONLY)
    with busy_parent.moved(rig, there, here):
        (here / "new/work/made").mkdir()
        os.listdir(here / "new/work")
    rig.expect(select.select([events], [], [], 10)[0] and b"made" in os.read(events, 4096), "the watch heard nothing")
