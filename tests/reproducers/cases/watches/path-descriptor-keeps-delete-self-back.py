"""A watch on a file gets `DELETE_SELF` at the close of a descriptor with `O_PATH`, and not before, if another mount has removed or replaced the file."""
import ctypes
import os
import select
import time

DELETE_SELF = 0x400


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    libc = ctypes.CDLL(None)
    (a / "new").touch()
    for name, remove in ("removed", os.unlink), ("replaced", (b / "new").rename):
        (a / name).touch()
        queue = libc.inotify_init1(0)
        assert libc.inotify_add_watch(queue, bytes(a / name), DELETE_SELF) > 0
        file = os.open(a / name, os.O_PATH)
        time.sleep(1.5)  # for the daemon to find the watch
        remove(b / name)
        rig.expect(not select.select([queue], [], [], 2)[0], f"{name}: DELETE_SELF came before the close")
        os.close(file)
        rig.expect(select.select([queue], [], [], 10)[0], f"{name}: no DELETE_SELF came after the close")
