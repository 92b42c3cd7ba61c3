"""One login starts a server on a Unix socket, as tmux, PostgreSQL, gpg-agent and ssh's ControlMaster do. The next login, a run of its own, must reach it."""
import subprocess
import sys

SERVER = """
import socket
server = socket.create_server("socket", family=socket.AF_UNIX)
print(flush=True)
server.accept()[0].send(b"hello")
"""
CLIENT = """
import socket
client = socket.socket(socket.AF_UNIX)
client.connect("socket")
assert client.recv(5) == b"hello"
"""


def run(rig):
    rig.start()
    python = [rig.binary, "run", rig.mount("a"), "--", sys.executable, "-c"]
    first = subprocess.Popen([*python, SERVER], cwd=rig.home, stdout=subprocess.PIPE)
    assert first.stdout.readline()
    second = subprocess.run([*python, CLIENT], cwd=rig.home, capture_output=True, text=True, check=False)
    rig.expect(second.returncode == 0, second.stderr.strip().rpartition("\n")[2])
