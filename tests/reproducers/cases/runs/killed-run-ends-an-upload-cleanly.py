"""When `tarn run` is killed, a server to which a member was still sending sees a reset, and not a clean end."""
import os
import socket
import subprocess
import sys

TRIES = 20
UPLOAD = "import socket, time; server = socket.create_connection(('127.0.0.1', 7000)); server.send(b'half'); time.sleep(60)"


def run(rig):
    rig.start(latency="5")
    mount, listener, clean = rig.mount("a"), socket.create_server(("127.0.0.1", 7000)), 0
    for _ in range(TRIES):
        job = subprocess.Popen([rig.binary, "run", mount, "--", sys.executable, "-c", "import os; print(os.getppid(), flush=True); " + UPLOAD],
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        keeper, client = int(job.stdout.readline()), listener.accept()[0]
        assert client.recv(9) == b"half"
        os.kill(keeper if os.environ.get("CONTROL") == "1" else job.pid, 9)
        try:
            clean += client.recv(9) == b""
        except ConnectionResetError:
            pass
        job.wait()
    rig.expect(not clean, f"{clean} of {TRIES} streams that were cut short ended cleanly")
