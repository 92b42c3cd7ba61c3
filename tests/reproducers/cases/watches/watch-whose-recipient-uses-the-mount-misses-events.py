"""A watch hears of a change that came while its descriptor was in a socket, though its recipient uses the mount as soon as it has it."""
import os
import socket
import time

from watching import CREATE, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "watched").mkdir()
    sender, receiver = socket.socketpair()
    if not (child := os.fork()):
        watches = Watches()
        watches.add(b / "watched", CREATE)
        socket.send_fds(sender, [b"!"], [watches.descriptor])
        os._exit(0)
    os.waitpid(child, 0)
    time.sleep(1.5)
    (a / "watched/made").mkdir()
    sync(a)
    time.sleep(2.5)
    watches = Watches(socket.recv_fds(receiver, 1, 1)[1][0])
    os.stat(b)
    rig.expect(watches.hears("made"), "no CREATE came in 20 s")
