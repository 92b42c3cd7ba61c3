"""A program whose Landlock sandbox forbids binding TCP ports cannot bind one inside a run either."""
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
