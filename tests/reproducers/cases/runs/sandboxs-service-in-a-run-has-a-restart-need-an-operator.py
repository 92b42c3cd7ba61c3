"""All of a worker's programs are in runs, on a mount with `--rejoin --restart`. One is a service in a sandbox, which has called `setsid` and has a log open. After one kill of the daemon, the mount refuses every change until somebody runs `tarn rejoin`.

Kind: hang-or-lapse
Promise: docs/run.md, "Work in runs needs no operator", and "a new run can begin as soon as a failed one has ended".
Cause: `has_borne` (linux/src/threads/descent.rs) makes the service no member, so its writes count as an outsider's, though the run's end kills it.
Fix: for the stop, go by `answerable_for` below a keeper, since whatever descends from that is killed with the run.
CONTROL=1 leaves `setsid` out.
"""
import os
import subprocess
import time

SERVICE = "import os, time; os.write(os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND), b'begun'), print(flush=True), time.sleep(99)"


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--rejoin", "--restart")
    service = f"{'' if os.environ.get('CONTROL') else 'setsid -w'} python3 -c \"{SERVICE}\"; true"
    job = subprocess.Popen([rig.binary, "run", a, "--", "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", service],
                           cwd=a, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    job.stdout.readline()
    rig.restart("a")
    assert job.wait(60) == 125
    end = time.monotonic() + 20
    while (done := rig.tarn("run", a, "--", "touch", a / "next")).returncode and time.monotonic() < end:
        time.sleep(0.5)
    rig.expect(done.returncode == 0, f"20 s after the run had ended, a new one gave: {done.stderr.strip()}")
