"""A watch on a file gets no `DELETE_SELF` when its own mount removes the last name, if another mount has removed a second name that this kernel had seen,
and either the watch is brand new, or a descriptor with `O_PATH` was opened by that second name.

Likely cause: the kernel keeps the removed name. It is pruned only if the daemon has found the watch, and the name is not in use.
Possible fix: keep a mount's own removals for watches that are found late, and look up every name that a watched file loses.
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
