"""A program whose Landlock sandbox forbids binding TCP ports binds one all the same inside a run, and serves clients on the host.

Kind: security
Needs: plain use (a tool that confines its commands with Landlock, started in a run)
Promise: docs/run.md, programs use TCP "as if they were on the host"; and 115. A run is no sandbox, but it must not open another's.
Cause: the keeper makes the call itself (`Work::BindTcp` in gate/src/net/calls.rs), so a security module judges the keeper. Only
    the right to low ports is checked for the member.
Fix: reserve the port on the host, and then let the member's own call go ahead.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import socket
import subprocess

SERVER = """
import ctypes, socket, struct
libc, BIND_TCP, NO_NEW_PRIVS = ctypes.CDLL(None), 1, 38
rules = libc.syscall(444, struct.pack("2Q", 0, BIND_TCP), 16, 0)
assert rules >= 0 and libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == 0 and libc.syscall(446, rules, 0) == 0
try:
    listener = socket.create_server(("127.0.0.1", 7000))
except PermissionError:
    print("refused")
else:
    print("bound", flush=True)
    listener.accept()[0].sendall(b"hello")
"""


def run(rig):
    rig.start(latency="5")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", rig.mount("a"), "--"]
    server = subprocess.Popen([*in_run, "setpriv", "--reuid=1000", "python3", "-c", SERVER], cwd="/", env={"PATH": os.defpath}, stdout=subprocess.PIPE)
    if server.stdout.readline() != b"refused\n":
        rig.expect(False, f"the sandboxed program bound its port, and a client got {socket.create_connection(('127.0.0.1', 7000), 10).recv(9)}")
