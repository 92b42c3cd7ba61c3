"""A TCP port that a program in a run has bound is not reserved on the host, and its connections come from another port.

Kind: broken-promise
Needs: plain use (`curl --local-port`, active FTP, or a server that binds early and listens once it is ready)
Promise: 331 with docs/run.md: programs use TCP "as if they were on the host", and outsiders "can tell at once that a port has been reserved".
Cause: `Inbound::bind` in gate/src/net/inbound.rs drops the twin that `reserve` returns, and `dial_outside` in outbound.rs binds port 0. Read.
Fix: keep the twin from `bind` until the member's socket closes, and listen or dial with it.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import contextlib
import os
import socket
import subprocess
import sys

MEMBER = """
import socket, sys
server = socket.socket()
server.bind(("127.0.0.1", 7001))
socket.create_connection(("127.0.0.1", 7000), source_address=("127.0.0.1", 7002))
sys.stdin.read()
server.listen()
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]

    def start(program):
        return subprocess.Popen([*in_run, sys.executable, "-uc", program], cwd=rig.home, env=rig.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    server = socket.create_server(("127.0.0.1", 7000))
    member = start(MEMBER)
    port = server.accept()[1][1]
    rig.expect(port == 7002, "a connection from a socket that was bound to port 7002 came from another port")
    with contextlib.suppress(OSError):
        rival = socket.create_server(("127.0.0.1", 7001))  # noqa: F841
    member.communicate()
    rig.expect(member.returncode == 0, "another program took the port that a member had bound, whose listen then failed")
