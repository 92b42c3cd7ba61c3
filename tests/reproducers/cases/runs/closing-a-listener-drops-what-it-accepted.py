"""A server in a run accepts one connection and closes its listener, as a debugger or a login's callback does. The connection must live on."""
import contextlib
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

# Binding the port again has the run notice at once that the listener has gone.
SERVER = """
import socket, sys
while True:
    with socket.create_server(("127.0.0.1", int(sys.argv[1]))) as listener:
        print(flush=True)
        connection = listener.accept()[0]
    with connection, socket.socket() as successor:
        successor.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        successor.bind(connection.getsockname())
        connection.send(b"x")
"""
SECONDS = 20


def run(rig):
    rig.start()
    mount = rig.mount("a")
    # The race needs one of a run's threads to be held up while another goes on.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    end = time.monotonic() + SECONDS

    def call(port):
        server = subprocess.Popen([rig.binary, "run", mount, "--", sys.executable, "-c", SERVER, str(port)], stdout=subprocess.PIPE)
        while time.monotonic() < end and not rig.findings:
            assert server.stdout.readline()
            answer = None
            with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)) as client:
                answer = client.recv(1)
            rig.expect(answer == b"x", f"an accepted connection gave {answer}")

    list(ThreadPoolExecutor(8).map(call, range(7000, 7008)))
