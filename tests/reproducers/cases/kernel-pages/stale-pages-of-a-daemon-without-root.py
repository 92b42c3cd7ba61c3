"""A mapping gives no old bytes once a daemon without root has been killed, though /sys/fs/fuse/connections is not mounted. Nor does a call hang.

Here a user namespace takes root's capabilities away, since not every machine lets users open /dev/fuse.
"""
import os
import signal
import subprocess

from rig import sh


def run(rig):
    rig.start(latency="5")
    (file := rig.mount("a") / "file").write_bytes(b"old")
    sh("mount", "-t", "tmpfs", "empty", "/sys/fs/fuse")
    holder = subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    enter = "nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"
    look = rig.mapper(rig.mount("b", prefix=enter) / "file", prefix=enter)
    assert look() == b"old"
    os.kill(rig.pids["b"], signal.SIGKILL)
    with open(file, "r+b") as other:
        other.write(b"new")
    rig.expect(look(1) != b"old", "a mapping gave the old bytes after another mount's close")
    stat = subprocess.run(["timeout", "-s", "KILL", "20", *enter, "stat", rig.home / "b/file"], capture_output=True, text=True, check=False)
    rig.expect(stat.returncode == 1, "a call on the dead mount did not fail")
