"""A watch on a directory misses its own mount's changes, if another mount moves it while its old parent stays locked in the kernel for seconds.

Cause: the lookup of the new name makes do with a stand-in, and nothing shows the daemon that the old node is in use, since nobody has it open.
Fix: turn back every call that uses a stand-in, which would fail some that meet two moves. See journal/bugs/busy-parent-leaves-a-lock-behind.md.
"""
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
