"""A watch whose sender has ended hears of other mounts, though its socket passes to a new child that receives it later, as when a server detaches."""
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
    time.sleep(2.5)
    if not (child := os.fork()):
        time.sleep(2)
        [watcher] = socket.recv_fds(here, 1, 1)[1]
        os._exit(not select.select([watcher], [], [], 6)[0])
    here.close()
    time.sleep(3)
    (b / "file").touch()
    rig.expect(os.waitpid(child, 0)[1] == 0, "the watch did not hear of the file")
