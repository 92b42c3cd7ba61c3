"""A watch on a directory hears its own mount's changes, though another mount has moved it while its old parent stayed locked in the kernel for seconds."""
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
    with busy_parent.moved(rig, there, here):
        (here / "new/work/made").mkdir()
    rig.expect(select.select([events], [], [], 3)[0] and b"made" in os.read(events, 4096), "the watch heard nothing")
