"""A watch on a file gets `DELETE_SELF` when its own mount removes the last name, though another mount has removed a second name that this kernel had seen.

The watch is added after the other removal, or the file is open until after its own. In the control, this mount removes both names.
"""
import ctypes
import os
import select
import time

DELETE_SELF = 0x400
libc = ctypes.CDLL(None)


def raises_event(here, there, is_open):
    here.mkdir()
    (here / "first").touch(), os.link(here / "first", here / "second")
    queue = libc.inotify_init1(0)

    def watch():
        assert libc.inotify_add_watch(queue, bytes(here / "first"), DELETE_SELF) > 0
        time.sleep(1.5)  # for the daemon to find it

    if is_open:
        watch()
        file = os.open(here / "first", os.O_RDONLY)
    (there / "second").unlink()
    time.sleep(1)
    if not is_open:
        watch()
    (here / "first").unlink()
    if is_open:
        time.sleep(1)
        os.close(file)
    return select.select([queue], [], [], 4)[0]


def run(rig, is_control=False):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    for name in "new", "open":
        has_event = raises_event(a / name, (a if is_control else b) / name, name == "open")
        rig.expect(has_event, f"no DELETE_SELF came for {'a file that was open' if name == 'open' else 'a later watch'}")
