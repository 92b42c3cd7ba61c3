"""A watch on a file gets `DELETE_SELF` when its own mount removes the last name, though another mount has removed a second name that this kernel had seen.

That holds if the watch is brand new, and if a descriptor with `O_PATH` was opened by that second name.
"""
import ctypes
import os
import select
import time

DELETE_SELF = 0x400


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    libc = ctypes.CDLL(None)
    for name in "new", "held":
        here, queue = a / name, libc.inotify_init1(0)
        here.mkdir()
        (here / "first").touch(), os.link(here / "first", here / "second")
        file = os.open(here / "second", os.O_PATH) if name == "held" else None
        (b / name / "second").unlink()
        time.sleep(1)
        assert libc.inotify_add_watch(queue, bytes(here / "first"), DELETE_SELF) > 0
        if file:
            time.sleep(1.5)  # for the daemon to find the watch
        (here / "first").unlink()
        if file:
            time.sleep(1)
            os.close(file)
        rig.expect(select.select([queue], [], [], 4)[0], f"{name}: no DELETE_SELF came")
