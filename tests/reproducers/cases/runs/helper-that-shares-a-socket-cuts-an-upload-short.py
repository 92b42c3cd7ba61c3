"""A container's run that exits with 0 has delivered what its command sent, even if a helper still has that socket open."""
import os
import socket
import subprocess
import time

SIZE = 8 << 20


def run(rig):
    rig.start(latency="5")
    mount, listener = rig.mount("a"), socket.create_server(("127.0.0.1", 7000))
    helper = "sleep 100 3>&-" if os.environ.get("CONTROL") else "sleep 100"
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; {helper} & head -c {SIZE} /dev/zero >&3 && exec 3>&-"
    for name, launcher in ("with no run", []), ("in a run", [rig.binary, "run", mount, "--"]):
        job = subprocess.Popen(["unshare", "--pid", "--fork", "--mount-proc", *launcher, "bash", "-c", script], cwd=rig.home, env=rig.env)
        client, received, end = listener.accept()[0], 0, "its end"
        try:
            while piece := client.recv(1 << 16):
                received += len(piece)
                time.sleep(0.005)
        except ConnectionResetError:
            end = "a reset"
        status = job.wait(30)
        rig.expect(received == SIZE or status, f"{name} the status was 0, but a server that kept reading got {received} of {SIZE} bytes and then {end}")
