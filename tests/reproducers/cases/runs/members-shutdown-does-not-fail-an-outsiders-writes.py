"""After a member of a run calls `shutdown(SHUT_RD)` on a Unix socket, its outside peer's writes give `EPIPE`."""
import os
import socket
import subprocess
import sys
import time

MEMBER = """
import socket, sys
peer = socket.socket(socket.AF_UNIX)
peer.connect("socket")
peer.shutdown(socket.SHUT_RD)
peer.send(b"x")
sys.stdin.read()
"""
RECORDS = 20


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") else [rig.binary, "run", mount, "--"]
    listener = socket.create_server(str(rig.home / "socket"), family=socket.AF_UNIX)
    job = subprocess.Popen([*in_run, sys.executable, "-c", MEMBER], cwd=rig.home, env=rig.env, stdin=subprocess.PIPE)
    member, accepted = listener.accept()[0], 0
    assert member.recv(1)
    time.sleep(1)
    for _ in range(RECORDS):
        try:
            accepted += member.send(b"r")
        except BrokenPipeError:
            break
        time.sleep(0.1)
    job.communicate()
    rig.expect(not accepted, f"{accepted} of {RECORDS} writes succeeded, over a second after the member's shutdown(SHUT_RD)")
