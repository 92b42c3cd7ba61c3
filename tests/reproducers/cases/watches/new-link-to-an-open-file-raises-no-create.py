"""If another mount hard-links a file into a watched directory, the watcher gets CREATE, though a program on its mount has that file open under its other name."""
import ctypes
import os
import select
import time

CREATE = 0x100


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "watched").mkdir()
    (a / "file").write_text("x")
    file = open(b / "file")  # noqa: SIM115
    if os.environ.get("CONTROL"):
        file.close()
    libc = ctypes.CDLL(None)
    watches = libc.inotify_init1(os.O_CLOEXEC)
    assert libc.inotify_add_watch(watches, bytes(b / "watched"), CREATE) > 0
    time.sleep(2)
    os.link(a / "file", a / "watched/new")
    rig.expect(select.select([watches], [], [], 6)[0], "no CREATE came in 6 s")
