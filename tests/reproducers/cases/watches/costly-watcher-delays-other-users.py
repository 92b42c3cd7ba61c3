"""While one user's watches are very costly to read from /proc, other users' new watches hear of other mounts' changes.

The user's 400 processes share one descriptor with 8,000 watches, and each has a thousand copies of it and keeps calling on the mount.
"""
import ctypes
import os
import select
import signal
import time

IN_CREATE, PROCESSES, PATIENCE = 0x100, 400, 10
libc = ctypes.CDLL(None)


def watch(*paths):
    watcher = libc.inotify_init()
    assert all(libc.inotify_add_watch(watcher, bytes(path), IN_CREATE) > 0 for path in paths)
    return watcher


def hears(here, there):
    here.mkdir()
    watcher = watch(here)
    (there / "new").write_text("news")
    has_event = select.select([watcher], [], [], PATIENCE)[0]
    os.close(watcher)
    return has_event


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    files = [rig.home / f"local-{number}" for number in range(8000)]
    for path in files:
        path.touch()
    ready, tell = os.pipe()
    if not (user := os.fork()):
        os.setsid(), os.setgroups([]), os.setgid(1001), os.setuid(1001)
        watcher = watch(*files)
        for _ in range(1000):
            os.dup(watcher)
        if all(os.fork() for _ in range(PROCESSES)):
            os.write(tell, b"y")
        while True:
            a.stat()
            time.sleep(2)
    os.close(tell)
    assert os.read(ready, 1) == b"y"
    time.sleep(1)
    for name in "first", "second", "third":
        rig.expect(hears(a / name, b / name), f"the {name} new watch heard nothing in {PATIENCE} s")
    os.killpg(user, signal.SIGKILL)
