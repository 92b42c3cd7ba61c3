"""A watch on a file gets no `DELETE_SELF` when its own mount removes the last name, if another mount has removed a second name that this kernel had seen.

It takes no race: the watch was added after the other removal, or the file is open until after its own. In the control, this mount removes both names.

Cause: the kernel keeps the removed name until it is looked up again, and that keeps the inode. `raise_own_deletions` has it dropped only if the file was watched at the first removal, and is not open.
Possible fix: prune a watched file's names after any removal that leaves it with none, and again at its last close.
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
