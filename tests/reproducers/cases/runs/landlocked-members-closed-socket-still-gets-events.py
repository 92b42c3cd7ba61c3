"""In a run, a program with Landlock rules gets no epoll event for a socket that it has bound and closed. It keeps its own range of ports, and may lift its limits."""
import os
import subprocess

PROGRAM = """
import ctypes, os, select, struct, sys
from socket import *
libc, MAKE_CHAR, NO_NEW_PRIVS, PORT_RANGE = ctypes.CDLL(None), 64, 38, 51
if not sys.argv[1]:
    assert libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == 0 and libc.syscall(446, libc.syscall(444, struct.pack("Q", MAKE_CHAR), 8, 0), 0) == 0
events = 0
for _ in range(100):
    with select.epoll() as epoll:
        with socket(type=SOCK_DGRAM) as it:
            epoll.register(it), it.bind(("127.0.0.1", 0))
        events += len(epoll.poll(0))
print(events, "events after a close")
with socket() as it:
    it.setsockopt(SOL_IP, PORT_RANGE, struct.pack("2H", 50000, 50010)), it.bind(("127.0.0.1", 0))
    socket().bind(("127.0.0.1", 0))  # This waits until the keeper has finished with the first.
    print("range", struct.unpack("2H", it.getsockopt(SOL_IP, PORT_RANGE, 4)))
print("ulimit's status", os.system("ulimit -m unlimited") >> 8)
"""


def run(rig):
    rig.start(latency="2")
    words = ["setpriv", "--reuid=1000", "python3", "-c", PROGRAM, os.environ.get("CONTROL", "")]
    outside, inside = (subprocess.check_output([*launcher, *words], cwd="/", env={"PATH": os.defpath}, text=True).splitlines()
                       for launcher in ([], [rig.binary, "run", rig.mount("a"), "--"]))
    rig.expect(inside == outside, f"only the run gave {sorted(set(inside) - set(outside))}")
