"""A watch on a file gets `DELETE_SELF` after the close, if another mount removes the file while it is open here. In the control, this mount removes it.
"""
import ctypes
import os
import select
import time

DELETE_SELF = 0x400


def run(rig, is_control=False):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    libc = ctypes.CDLL(None)
    (a / "file").touch()
    queue = libc.inotify_init1(0)
    assert libc.inotify_add_watch(queue, bytes(a / "file"), DELETE_SELF) > 0
    file = os.open(a / "file", os.O_RDONLY)
    time.sleep(1.5)  # for the daemon to find the watch
    ((a if is_control else b) / "file").unlink()
    time.sleep(2)
    os.close(file)
    rig.expect(select.select([queue], [], [], 4)[0], "no DELETE_SELF came after the close")
