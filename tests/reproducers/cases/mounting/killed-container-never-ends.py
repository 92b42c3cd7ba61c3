"""A container ends when it is killed, though its daemon or its sentinel is the last to let go of the mount."""
import os
import signal
import subprocess
from pathlib import Path

# In two steps, so that no process outside the container is in its mount namespace.
CONTAINER = ["unshare", "--pid", "--fork", "unshare", "--mount-proc"]
SCRIPT = '"$@" >&2 && stat -c "%Hd %Ld" "$4" && exec sleep infinity'


def run(rig):
    rig.start(latency="5")
    mount, connections = rig.home / "a", rig.home / "connections"
    mount.mkdir()
    connections.mkdir()
    subprocess.run(["mount", "-t", "fusectl", "none", connections], check=True)
    for flags in [[], ["--restart"]] * 3:
        command = [rig.binary, "mount", rig.url, mount, "--cache-size", "0", "--log-file", f"{mount}.log", *flags]
        container = subprocess.Popen([*CONTAINER, "sh", "-c", SCRIPT, "-", *command], env=rig.env, stdout=subprocess.PIPE)
        major, minor = map(int, container.stdout.readline().split())
        with open(connections / str(major << 20 | minor) / "abort", "w") as abort:
            first = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()
            os.kill(int(first), signal.SIGKILL)
            try:
                container.wait(20)
            except subprocess.TimeoutExpired:
                abort.write("1")
                rig.expect(False, f"the container had not ended after 20 s, with the flags {flags}")
