"""A TCP port that a member has bound is reserved on the host, and its connection comes from that port."""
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
