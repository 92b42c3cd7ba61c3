"""A server that goes by `SO_PASSCRED` sees its client's user and group, whichever of them is in root's run."""
import os
import subprocess

SERVER = """
import os, socket, struct, sys
listener = socket.socket(socket.AF_UNIX)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
listener.bind(sys.argv[1]), os.chmod(sys.argv[1], 0o666), listener.listen()
print(flush=True)
client = listener.accept()[0]
client.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
client.send(b"?")
print(*struct.unpack("3i", client.recvmsg(100, 100)[1][0][2])[1:])
"""
CLIENT = """
import socket, sys
server = socket.socket(socket.AF_UNIX)
server.connect(sys.argv[1]), server.recv(1), server.send(b"request"), server.recv(1)
"""


def run(rig):
    rig.start(latency="5")
    mount, sockets = rig.mount("a"), rig.home / "sockets"
    sockets.mkdir(), sockets.chmod(0o1777)

    def start(user, is_member, program, name):
        launcher = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
        if is_member and os.environ.get("CONTROL") != "1":
            launcher = [rig.binary, "run", mount, "--user", f"{user}:{user}", "--"]
        return subprocess.Popen([*launcher, "python3", "-c", program, name], cwd=sockets, env={"PATH": os.defpath}, stdout=subprocess.PIPE, text=True)

    for member in "client", "server":
        server = start(1000, member == "server", SERVER, member)
        server.stdout.readline()
        assert start(2000, member == "client", CLIENT, member).wait(30) == 0
        seen = server.communicate(timeout=30)[0].split()
        rig.expect(seen == ["2000", "2000"], f"with the {member} in a run, a request of 2000:2000 came from {':'.join(seen)}")
