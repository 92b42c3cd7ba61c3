"""The end of a run leaves alone a listener that it was given with `--pass-fd`, so the next server's replies are whole.

CONTROL=1 ends the first server with SIGTERM.
"""
import os
import signal
import socket
import subprocess
import time

SIZE = 1 << 20
SERVER = f"""
import os, socket, sys
print(os.getpid(), flush=True)
with socket.socket(fileno=int(sys.argv[1])).accept()[0] as client:
    client.sendall(bytes({SIZE}))
"""


def run(rig):
    rig.start(latency="5")
    a, listener = rig.mount("a"), socket.create_server(("127.0.0.1", 0))

    def serve():
        number = str(listener.fileno())
        job = subprocess.Popen([rig.binary, "run", a, "--pass-fd", number, "--", "python3", "-c", SERVER, number],
                               stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, pass_fds=[listener.fileno()])
        job.stdout.readline()
        return job

    first = serve()
    first.send_signal(signal.SIGTERM if os.environ.get("CONTROL") else signal.SIGKILL)
    first.communicate(timeout=60)
    second, received = serve(), 0
    with socket.create_connection(listener.getsockname()) as client:
        time.sleep(1)
        try:
            while part := client.recv(1 << 16):
                received += len(part)
        except ConnectionResetError:
            rig.expect(False, f"the next server's reply was reset after {received} of {SIZE} bytes")
    assert second.wait(60) == 0
