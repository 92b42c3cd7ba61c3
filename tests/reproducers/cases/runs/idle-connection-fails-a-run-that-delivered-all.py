"""A helper's idle connection does not fail a run whose upload the kernel has in whole."""
import os
import socket
import subprocess
import time

SIZE = 8 << 20


def run(rig):
    rig.start(latency="5")
    mount, listeners = rig.mount("a"), [socket.create_server(("127.0.0.1", port)) for port in (7000, 7001)]
    idle = "/dev/null" if os.environ.get("CONTROL") else "/dev/tcp/127.0.0.1/7001"
    script = f"exec 3<>{idle}; sleep 100 & head -c {SIZE} /dev/zero > /dev/tcp/127.0.0.1/7000"
    job = subprocess.Popen([rig.binary, "run", mount, "--", "bash", "-c", script])
    client = listeners[0].accept()[0]
    time.sleep(9)
    assert len(client.makefile("rb").read()) == SIZE
    rig.expect(job.wait(30) == 0, f"all has arrived, but the status is {job.returncode}")
