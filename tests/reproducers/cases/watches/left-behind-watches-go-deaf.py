"""Watches on and below a moved directory whose node could not follow hear the changes of both mounts, even once that node has lost its name."""
import ctypes
import os
import select

import busy_parent

IN_CREATE = 0x100


def run(rig):
    there, here = busy_parent.prepare(rig)
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    for path in "old/work", "old/work/inner":
        libc.inotify_add_watch(events, bytes(here / path), IN_CREATE)

    def check(mount, name):
        for path in mount / "new/work" / f"{name}-on", mount / "new/work/inner" / f"{name}-below":
            path.mkdir()
            heard = b""
            while path.name.encode() not in heard and select.select([events], [], [], 10)[0]:
                heard += os.read(events, 4096)
            rig.expect(path.name.encode() in heard, f"no watch heard of {path.name}")

    inside = os.open(here / "old/work", os.O_PATH)
    with busy_parent.moved(rig, there, here):
        os.listdir(here / "new/work")
    check(here, "named")
    os.stat(".", dir_fd=inside)
    check(here, "own")
    check(there, "other")
