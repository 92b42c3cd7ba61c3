"""A watch that was sent to an old process, which makes no call on the mount, hears though its sender had just made another call there and ended at once."""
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
    a.stat()
    time.sleep(2)
    if not (adder := os.fork()):
        a.stat()
        watcher = libc.inotify_init()
        libc.inotify_add_watch(watcher, bytes(a), IN_CREATE)
        socket.send_fds(there, [b"w"], [watcher])
        os._exit(0)
    [watcher] = socket.recv_fds(here, 1, 1)[1]
    os.waitpid(adder, 0)
    (b / "file").touch()
    rig.expect(select.select([watcher], [], [], 5)[0], "the watch did not hear of the file")
