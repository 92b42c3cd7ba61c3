"""A watch whose sender has ended hears of what other mounts did while it was still in a socket."""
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
        watcher = libc.inotify_init()
        libc.inotify_add_watch(watcher, bytes(a), IN_CREATE)
        socket.send_fds(there, [b"w"], [watcher])
        os._exit(0)
    os.waitpid(adder, 0)
    time.sleep(1.5)
    (b / "file").touch()
    time.sleep(3)
    [watcher] = socket.recv_fds(here, 1, 1)[1]
    rig.expect(select.select([watcher], [], [], 5)[0], "the watch did not hear of the file")
