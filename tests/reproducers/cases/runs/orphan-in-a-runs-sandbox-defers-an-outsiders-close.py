"""Somebody enters a pid namespace that a run or a batch has made, logs in, and leaves a daemon there. Its close waits for the store.

The namespace's first process is a member, and has adopted it. The login has given it that process's limits too.
"""
import os
import select
import subprocess
from pathlib import Path

SAVE = """
import os, sys, time
while os.getppid() != 1:
    time.sleep(0.01)
file = os.open(sys.argv[1], os.O_WRONLY)
print("ready", flush=True), input()
os.write(file, b"new"), os.close(file)
print("closed", flush=True)
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0, "env": {"PATH": os.defpath}, "cwd": "/"}
    for kind in "run", "batch":
        (a / kind).write_text("old")
        sandbox = subprocess.Popen([rig.binary, kind, a, "--", "sh", "-c", 'echo $$; exec "$@"', "-", "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", "echo; read end"], **options)
        holder = int(sandbox.stdout.readline())
        sandbox.stdout.readline()
        first = Path(f"/proc/{holder}/task/{holder}/children").read_text().strip()
        limit = Path(f"/proc/{first}/limits").read_text().split("Max file locks")[1].split()[0]
        job = subprocess.Popen(["nsenter", "--target", first, "--pid", "--mount", "prlimit", f"--locks={limit}:", "setsid", "--fork", "python3", "-c", SAVE, a / kind], **options)
        assert job.stdout.readline() == b"ready\n"
        rig.control(down=True)
        job.stdin.write(b"\n")
        has_returned = select.select([job.stdout], [], [], 2)[0]
        rig.control(down=False)
        rig.expect(not has_returned, f"beside a {kind}, an outsider's close returned while the store was down")
        assert job.stdout.readline() == b"closed\n"
        sandbox.communicate(b"\n", timeout=60)
