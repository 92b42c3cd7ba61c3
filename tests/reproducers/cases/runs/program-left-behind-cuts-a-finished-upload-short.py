"""A container's run that exits with 0 has delivered a finished upload, even if it has left a program behind."""
import os
import socket
import subprocess
import sys
import time

SIZE = 16 << 20
UPLOAD = f"""
import socket, subprocess, sys
if sys.argv[1] != "1":
    subprocess.Popen(["sleep", "100"])
with socket.create_connection(("127.0.0.1", 7000)) as server:
    server.sendall(bytes({SIZE}))
"""


def run(rig):
    rig.start()
    mount, listener = rig.mount("a"), socket.create_server(("127.0.0.1", 7000))
    # The container's network outlives it, as a pod's or the host's does. With no run, the kernel delivers the rest.
    container = ["unshare", "--pid", "--fork", "--mount-proc"]
    for name, launcher in ("with no run", []), ("in a run", [rig.binary, "run", mount, "--"]):
        job = subprocess.Popen([*container, *launcher, sys.executable, "-c", UPLOAD, os.environ.get("CONTROL", "")], cwd=rig.home, env=rig.env)
        client, received, end = listener.accept()[0], 0, "its end"
        try:
            while piece := client.recv(1 << 16):
                received += len(piece)
                time.sleep(0.005)
        except ConnectionResetError:
            end = "a reset"
        status = job.wait(30)
        rig.expect(received == SIZE or status, f"{name} the status was 0, but a server that kept reading got {received} of {SIZE} bytes and then {end}")
