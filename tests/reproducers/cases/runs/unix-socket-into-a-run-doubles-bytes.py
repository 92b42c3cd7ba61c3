"""A file that is sent into a run over a Unix socket arrives unchanged."""
import os
import random
import socket
import subprocess

BODY = random.Random(1).randbytes(4 << 20)
TRIES = 5
DOWNLOAD = """
import shutil, socket, sys
server = socket.socket(socket.AF_UNIX)
server.connect("socket")
with open(sys.argv[1], "wb") as file:
    shutil.copyfileobj(server.makefile("rb"), file)
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]
    listener, wrong = socket.create_server(str(rig.home / "socket"), family=socket.AF_UNIX), 0
    for _ in range(TRIES):
        job = subprocess.Popen([*in_run, "python3", "-c", DOWNLOAD, mount / "copy"], cwd=rig.home, env=rig.env)
        with listener.accept()[0] as client:
            client.sendall(BODY)
        assert job.wait(30) == 0
        wrong += (mount / "copy").read_bytes() != BODY
    rig.expect(not wrong, f"{wrong} of {TRIES} downloads succeeded with wrong bytes")
