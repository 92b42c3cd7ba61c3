"""A busy server gets the whole upload of a run that has succeeded, though the run's container has ended since."""
import os
import socket
import subprocess
import sys
import time

SIZE = 1 << 20
UPLOAD = f"""
import socket
with socket.create_connection(("127.0.0.1", 7000)) as server:
    server.sendall(bytes({SIZE}))
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]
    listener = socket.create_server(("127.0.0.1", 7000))
    # The container's first process is its entrypoint script. Its network outlives it, as a pod's or the host's does.
    container = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", '"$@"; exit', "-"]
    job = subprocess.Popen([*container, *in_run, sys.executable, "-c", UPLOAD], cwd=rig.home, env=rig.env)
    client, received, end = listener.accept()[0], 0, "its end"
    time.sleep(8)
    try:
        while piece := client.recv(1 << 16):
            received += len(piece)
    except ConnectionResetError:
        end = "a reset"
    status = job.wait(30)
    rig.expect(received == SIZE and not status, f"the status was {status}, and the server got {received} of {SIZE} bytes and then {end}")
