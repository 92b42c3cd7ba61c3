"""A watch on a directory hears of no name that never was, when a program here uses a directory that another mount has moved there and removed."""
import ctypes
import os
import select

IN_ATTRIB = 4
libc = ctypes.CDLL(None)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old/work").mkdir(parents=True)
    (a / "new").mkdir()
    os.chdir(a / "old/work")
    (b / "old/work").rename(b / "new/work")
    (b / "new/work").rmdir()
    os.stat(".")
    watcher = libc.inotify_init()
    libc.inotify_add_watch(watcher, bytes(a / "new"), IN_ATTRIB)
    os.utime(".")
    events = os.read(watcher, 65536) if select.select([watcher], [], [], 1)[0] else b""
    rig.expect(b"-0000" not in events, "an event has the made-up name")
