"""A directory stays usable if this mount renames it to a name whose removal by another mount is being raised as an inotify event."""
import contextlib
import ctypes
import os
import threading
import time

IN_DELETE, RENAME_NOREPLACE = 0x200, 1


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "parent/own").mkdir(parents=True)
    (a / "parent/own/file").touch()
    libc, end = ctypes.CDLL(None), time.monotonic() + 12
    libc.inotify_add_watch(libc.inotify_init1(0), bytes(a / "parent"), IN_DELETE)
    here, there = os.open(a / "parent", os.O_RDONLY), os.open(b / "parent", os.O_RDONLY)
    own = os.open("own", os.O_RDONLY, dir_fd=here)

    def make_and_remove():
        while time.monotonic() < end and not rig.findings:
            for change in os.mkdir, os.rmdir:
                with contextlib.suppress(OSError):
                    change("shared", dir_fd=there)
                os.fsync(there)
            time.sleep(0.03)

    threading.Thread(target=make_and_remove).start()
    while time.monotonic() < end and not rig.findings:
        for source, target in (b"own", b"shared"), (b"shared", b"own"):
            if libc.faccessat(here, source + b"/file", os.F_OK, 0) == 0:
                libc.renameat2(here, source, here, target, RENAME_NOREPLACE)
        rig.expect(os.listdir(own) == ["file"], "a directory with one file lists nothing")
