"""A firewall's rule for a user holds for a program that has become that user inside root's run."""
import os
import socket
import subprocess

from rig import sh

CLIENT = "import socket; print(socket.socket().connect_ex(('127.0.0.1', 7000)))"


def run(rig):
    rig.start(latency="5")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", rig.mount("a"), "--"]
    sh("nft", "table ip admin { chain o { type filter hook output priority 0; tcp dport 7000 meta skuid != 0 reject with tcp reset; }; }")
    with socket.create_server(("127.0.0.1", 7000)):
        error = subprocess.run([*in_run, "setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "python3", "-c", CLIENT],
                               cwd="/", env={"PATH": os.defpath}, capture_output=True, check=True, timeout=30).stdout
    rig.expect(int(error), "user 1000 connected to a port that the firewall opens only to root")
