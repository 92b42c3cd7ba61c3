"""A client that reads slowly gets the whole reply of a server that has ended cleanly on SIGTERM, and the status is the server's."""
import os
import socket
import subprocess
import sys
import time

SIZE = 1 << 20
SERVER = f"""
import signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
listener = socket.create_server(("127.0.0.1", 7000))
print("ready")
with listener.accept()[0] as client:
    client.sendall(bytes({SIZE}))
print("sent")
signal.sigwait([signal.SIGTERM])
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]
    job = subprocess.Popen([*in_run, sys.executable, "-uc", SERVER], cwd=rig.home, env=rig.env, stdout=subprocess.PIPE)
    job.stdout.readline()
    server, received, end = socket.create_connection(("127.0.0.1", 7000)), 0, "its end"
    job.stdout.readline()
    job.terminate()
    try:
        # It reads steadily, at 100 kB a second.
        while piece := server.recv(10000):
            received += len(piece)
            time.sleep(0.1)
    except ConnectionResetError:
        end = "a reset"
    status = job.wait(30)
    rig.expect(received == SIZE and not status, f"the status was {status}, and the client got {received} of {SIZE} bytes and then {end}")
