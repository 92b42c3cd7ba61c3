"""`SO_PEERGROUPS` tells a server in root's run of an outside client's own groups."""
import os
import subprocess

SERVER = """
import os, socket
SO_PEERGROUPS = 59
listener = socket.create_server("socket", family=socket.AF_UNIX)
os.chmod("socket", 0o666), print(flush=True)
print(*memoryview(listener.accept()[0].getsockopt(socket.SOL_SOCKET, SO_PEERGROUPS, 256)).cast("I"))
"""
CLIENT = "import socket; server = socket.socket(socket.AF_UNIX); server.connect('socket'); server.recv(1)"


def run(rig):
    rig.start(latency="5")
    mount, sockets = rig.mount("a"), rig.home / "sockets"
    sockets.mkdir(), sockets.chmod(0o1777)
    options = {"cwd": sockets, "env": {"PATH": os.defpath}, "stdout": subprocess.PIPE, "text": True}
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--user", "1000:1000", "--"]
    server = subprocess.Popen(["setpriv", "--groups=0,4,10", *in_run, "python3", "-c", SERVER], **options)
    server.stdout.readline()
    subprocess.run(["setpriv", "--reuid=2000", "--regid=2000", "--groups=2001", "python3", "-c", CLIENT], check=True, timeout=30, **options)
    seen = server.communicate(timeout=30)[0].split()
    rig.expect(seen == ["2001"], f"a client whose only other group is 2001 was said to be in {', '.join(seen)}")
