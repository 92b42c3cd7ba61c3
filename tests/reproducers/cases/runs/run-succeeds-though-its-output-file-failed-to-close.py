"""A run fails if its output goes to a file whose `close` reports a loss, as on another mount whose daemon was killed meanwhile."""
import os
import signal
import subprocess
import time

from lost_extensions import rejoin

DATA = b"x" * 5000


def run(rig):
    rig.start(latency="5")
    rig.tarn("create", "s3://b/other", check=True)
    workspace, backup = rig.mount("workspace"), rig.mount("other", "--restart", url="s3://b/other") / "backup"
    launcher = [] if os.environ.get("CONTROL") else [rig.binary, "run", workspace, "--"]
    job = subprocess.Popen(["bash", "-c", 'exec "$@" > "$0"', backup, *launcher, "cat"], stdin=subprocess.PIPE, bufsize=0)
    job.stdin.write(DATA[:1])
    time.sleep(1)  # The run's own early closes of that file are over.
    job.stdin.write(DATA[1:])
    while not backup.exists() or backup.stat().st_size < len(DATA):
        time.sleep(0.05)
    time.sleep(0.5)
    os.kill(rig.pids["other"], signal.SIGKILL)
    time.sleep(2)
    job.stdin.close()
    status = job.wait()
    rejoin(rig, "other")
    saved = backup.read_bytes()
    rig.expect(status or saved == DATA, f"the status is 0, and the file has {len(saved)} of its {len(DATA)} bytes")
