"""A watch is in a socket while another mount removes a name and its own daemon is upgraded. It is told at least to look."""
import os
import socket
import time

from watching import ATTRIB, DELETE, Watches, sync


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    here, there = socket.socketpair()
    (b / "spool").mkdir()
    (b / "spool/job").touch()
    sync(b)
    time.sleep(6)
    if not (adder := os.fork()):
        watches = Watches()
        watches.add(a / "spool", ATTRIB | DELETE)
        socket.send_fds(there, [b"w"], [watches.descriptor])
        os._exit(0)
    os.waitpid(adder, 0)
    time.sleep(1.5)
    (b / "spool/job").unlink()
    sync(b)
    time.sleep(1)
    rig.tarn("upgrade", a, check=True)
    [descriptor] = socket.recv_fds(here, 1, 1)[1]
    rig.expect(next(Watches(descriptor).events(20), None), "the watch heard nothing")
