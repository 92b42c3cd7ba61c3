"""Whoever is inside a directory that another mount has moved finds its true ancestors, and its lock and its watch stay with it.

That holds however the directory is next met: from inside, by `mkdir -p`, by a further rename, or after another has taken its name.
It holds under a daemon that may not trace its callers too.
"""
import ctypes
import fcntl
import os
import select
import struct
import subprocess
import time

libc = ctypes.CDLL(None)
IN_MOVED_FROM, IN_MOVED_TO, IN_CREATE, IN_MOVE_SELF = 0x40, 0x80, 0x100, 0x800


def events_of(watcher, patience):
    events = []
    while select.select([watcher], [], [], patience)[0]:
        data, patience = os.read(watcher, 65536), 0.3
        while data:
            _, mask, _, length = struct.unpack_from("iIII", data)
            events.append((mask & 0xFFF, data[16 : 16 + length].rstrip(b"\0").decode()))
            data = data[16 + length :]
    return events


def follows(rig, here, there, name, meet, end="far/new/task"):
    here, there = here / name, there / name
    (here / "old/work/inner").mkdir(parents=True)
    work, inner = (os.open(here / path, os.O_RDONLY) for path in ("old/work", "old/work/inner"))
    fcntl.flock(work, fcntl.LOCK_EX)
    watcher = libc.inotify_init()
    libc.inotify_add_watch(watcher, bytes(here / "old/work"), IN_CREATE)
    (there / "far/new").mkdir(parents=True)
    (there / "old/work").rename(there / "far/new/task")
    meet(here, there)
    path = (here / end).parent
    for start, up in (inner, "../.."), (work, ".."):
        rig.expect(os.stat(up, dir_fd=start).st_ino == (there / end).parent.stat().st_ino, f"{name}: {up} is wrong")
    rig.expect(os.stat("../../..", dir_fd=inner).st_ino == path.parent.stat().st_ino, f"{name}: ../../.. is wrong")
    rig.expect(subprocess.run(["flock", "-n", here / end, "true"]).returncode == 1, f"{name}: the lock has two holders")
    rig.expect(os.readlink(f"/proc/self/fd/{work}") == str(here / end), f"{name}: its path is wrong")
    (here / end / "file").touch()
    rig.expect((IN_CREATE, "file") in events_of(watcher, 4), f"{name}: the watch is deaf")
    os.close(watcher)


def replace(here, there):
    (there / "old/work").mkdir()
    (here / "old/work").stat()


def hears_move(rig, here, there, name, target, watched, expected):
    here, there = here / name, there / name
    (here / "old/work").mkdir(parents=True)
    (here / "new").mkdir()
    work, watcher = os.open(here / "old/work", os.O_RDONLY), libc.inotify_init()
    for path in watched:
        libc.inotify_add_watch(watcher, bytes(here / path), IN_MOVED_FROM | IN_MOVED_TO | IN_MOVE_SELF)
    time.sleep(1.5)
    (there / "old/work").rename(there / target)
    (here / target).stat()
    events = events_of(watcher, 5)
    rig.expect(events == expected, f"{name}: the events of a move that had been followed already were {events}")
    rig.expect(os.readlink(f"/proc/self/fd/{work}") == str(here / target), f"{name}: its path is wrong")
    os.close(watcher)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())
    for kind, here in ("seen", a), ("untraced", untraced):
        follows(rig, here, b, f"{kind}-inside", lambda *_: None)
        follows(rig, here, b, f"{kind}-stat", lambda here, _: (here / "far/new/task/inner").stat())
        follows(rig, here, b, f"{kind}-mkdir", lambda here, _: (here / "far/new/task").mkdir(exist_ok=True))
        follows(rig, here, b, f"{kind}-replaced", replace)
    follows(rig, a, b, "renamed", lambda here, _: (here / "far/new/task").rename(here / "far/job"), "far/job")

    left, came, moved = (IN_MOVED_FROM, "work"), (IN_MOVED_TO, "task"), (IN_MOVE_SELF, "")
    hears_move(rig, a, b, "within", "old/task", ["old", "old/work"], [left, came, moved])
    hears_move(rig, a, b, "out", "new/task", ["old", "old/work"], [left, moved])
    hears_move(rig, a, b, "across", "new/task", ["old", "new"], [left, came])
