"""A server that goes by `SO_PASSCRED` sees the user that a member has become since it connected."""
import os
import socket
import struct
import subprocess
import sys

CLIENT = """
import os, socket, sys
if sys.argv[2]:
    os.setuid(1000)
server = socket.socket(socket.AF_UNIX)
server.connect(sys.argv[1])
os.setuid(1000)
server.send(b"request")
"""


def run(rig):
    rig.start(latency="2")
    mount, path, listener = rig.mount("a"), rig.home / "socket", socket.socket(socket.AF_UNIX)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
    listener.bind(str(path))
    path.chmod(0o777)
    listener.listen()
    for name, launcher in ("with no run", []), ("in a run", [rig.binary, "run", mount, "--"]):
        subprocess.Popen([*launcher, sys.executable, "-c", CLIENT, path, os.environ.get("CONTROL", "")])
        user = struct.unpack("3i", listener.accept()[0].recvmsg(99, 99)[1][0][2])[1]
        rig.expect(user == 1000, f"{name}, a request of user 1000 came as user {user}'s")
