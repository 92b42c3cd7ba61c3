"""A watch that was sent to another user's process, which makes no call on the mount, goes on hearing when its sender ends."""
import ctypes
import os
import select
import socket
import time

IN_CREATE = 0x100
libc = ctypes.CDLL(None)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    here, there = socket.socketpair()
    # The daemon looks at every new process once, so this one must be old by the time that it gets the watch.
    a.stat()
    time.sleep(2)
    if not (adder := os.fork()):
        os.setuid(1000)
        watcher = libc.inotify_init()
        libc.inotify_add_watch(watcher, bytes(a), IN_CREATE)
        socket.send_fds(there, [b"w"], [watcher])
        time.sleep(2)
        os._exit(0)
    [watcher] = socket.recv_fds(here, 1, 1)[1]
    os.waitpid(adder, 0)
    for name in "first", "second", "third":
        (b / name).touch()
        if rig.expect(select.select([watcher], [], [], 5)[0], f"the watch did not hear of the {name} file"):
            os.read(watcher, 4096)
        time.sleep(1)
