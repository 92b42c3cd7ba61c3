"""An outsider's fanotify mark on the mount hears of a member's close while the store is down.

Cause: the kernel raises the event by itself, and the daemon's surveys (inotify/src/eavesdroppers.rs) find only inotify's watches.
Fix: survey fanotify's marks too. One on a whole mount, as a virus scanner has, would then make every close in a run wait.
"""
from leaks import expect_held

MARK = """
FAN_MARK_ADD_MOUNT, FAN_CLOSE_WRITE = 0x11, 8
marks = libc.fanotify_init(0, os.O_RDONLY)
assert libc.fanotify_mark(marks, FAN_MARK_ADD_MOUNT, ctypes.c_uint64(FAN_CLOSE_WRITE), -100, b".") == 0
"""


def run(rig):
    rig.start()
    rig.mount("a")
    expect_held(rig, "fanotify", "", "select.select([marks], [], [])", outside=MARK)
