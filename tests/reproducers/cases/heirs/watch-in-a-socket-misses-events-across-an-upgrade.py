"""A watch that lies in a socket during `tarn upgrade` hears of a file that another mount made just before. CONTROL=1 upgrades nothing."""
import os
import socket
import time

from watching import CREATE, Watches


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    here, there = socket.socketpair()
    a.stat()
    time.sleep(2)
    if not (adder := os.fork()):
        watches = Watches()
        watches.add(a, CREATE)
        socket.send_fds(there, [b"w"], [watches.descriptor])
        os._exit(0)
    os.waitpid(adder, 0)
    time.sleep(1.5)
    (b / "file").touch()
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        rig.tarn("upgrade", a, check=True)
    time.sleep(2)
    [descriptor] = socket.recv_fds(here, 1, 1)[1]
    rig.expect(Watches(descriptor).hears("file", 10), "the watch did not hear of the file")
