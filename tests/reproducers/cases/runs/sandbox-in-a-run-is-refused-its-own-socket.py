"""A program in a network namespace of its own, as Bazel and bubblewrap make, must be able to connect to its own Unix socket in a run."""
import sys

PROGRAM = """
import socket, sys
server = socket.create_server(sys.argv[1], family=socket.AF_UNIX)
socket.socket(socket.AF_UNIX).connect(sys.argv[1])
"""


def run(rig):
    rig.start()
    done = rig.tarn("run", rig.mount("a"), "--", "unshare", "--net", sys.executable, "-c", PROGRAM, rig.home / "socket")
    rig.expect(done.returncode == 0, done.stderr.strip().rpartition("\n")[2])
