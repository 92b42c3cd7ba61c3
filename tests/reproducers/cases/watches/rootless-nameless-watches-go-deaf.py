"""Under a daemon without root, watches on and below a node that has lost its name hear every change, and `..` stays true for a program inside.

A node loses its name if it is left behind, or if another directory takes its old one.
"""
import ctypes
import os
import select
import threading

import busy_parent
from ordinary_rights import ordinary_rights

IN_CREATE = 0x100


def watch(here):
    (here / "old/work/inner").mkdir(parents=True)
    (here / "new").mkdir()
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    for path in "old/work", "old/work/inner":
        libc.inotify_add_watch(events, bytes(here / path), IN_CREATE)
    return events, os.open(here / "old/work", os.O_PATH)


def check(rig, events, mount, name):
    for path in mount / "new/work/inner" / f"{name}-below", mount / "new/work" / f"{name}-on":
        path.mkdir()
        heard = b""
        while path.name.encode() not in heard and not rig.findings and select.select([events], [], [], 10)[0]:
            heard += os.read(events, 4096)
        rig.expect(path.name.encode() in heard, f"no watch heard of {path.name}")


def replaced(rig, there, here):
    events, inside = watch(here)
    (there / "old/work").rename(there / "new/work")
    (there / "old/work").mkdir()
    os.stat(here / "old/work")
    check(rig, events, there, "replaced")
    rig.expect(os.readlink(f"/proc/self/fd/{inside}") == str(here / "new/work"), "its path is wrong")


def left_behind(rig, there, here):
    events, inside = watch(here)
    with busy_parent.moved(rig, there, here):
        os.listdir(here / "new/work")
    parent = os.stat(here / "new").st_ino
    for mount, name in (here, "own"), (there, "other"):
        rig.expect(os.stat("..", dir_fd=inside).st_ino == parent, ".. is wrong")
        check(rig, events, mount, name)
    checker = threading.Thread(target=check, args=[rig, events, there, "busy"])
    checker.start()
    while checker.is_alive():
        try:
            rig.expect(os.stat("..", dir_fd=inside).st_ino == parent, ".. is wrong")
        except OSError as error:
            rig.expect(False, f".. gave {error}")


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", env=ordinary_rights(rig))
    replaced(rig, there / "replaced", here / "replaced")
    # The node sometimes follows after all.
    for name in "01":
        left_behind(rig, there / name, here / name)
