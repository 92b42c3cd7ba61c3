"""After SIGTERM, a run waits for a peer that is still reading, even if a helper is left behind."""
import os
import socket
import subprocess
import sys
import time

SIZE = 12 << 20
JOB = f"""
import signal, socket, subprocess, sys
if not sys.argv[1]:
    subprocess.Popen(["sleep", "100"])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
with socket.create_connection(("127.0.0.1", 7000)) as server:
    print(flush=True)
    signal.sigwait([signal.SIGTERM])
    server.sendall(bytes({SIZE}))
"""


def run(rig):
    rig.start(latency="5")
    mount, listener = rig.mount("a"), socket.create_server(("127.0.0.1", 7000))
    job = subprocess.Popen([rig.binary, "run", mount, "--", sys.executable, "-c", JOB, os.environ.get("CONTROL", "")], stdout=subprocess.PIPE)
    client, received, end = listener.accept()[0], 0, "its end"
    job.stdout.readline()
    job.terminate()
    try:
        while piece := client.recv(1 << 16):
            received += len(piece)
            time.sleep(len(piece) / 1e6)
    except ConnectionResetError:
        end = "a reset"
    status = job.wait(30)
    rig.expect((received, status) == (SIZE, 0), f"a server that kept reading got {received} of {SIZE} bytes and then {end}, and the status was {status}")
