"""An outsider in the session of `tarn batch` enters a pid namespace that the batch has made, copies its limits, and is orphaned there. Its close does not wait for the store.

Kind: lost-data
Cause: a namespace's first process adopts strangers, and only a session tells them from its own children (linux/src/threads/descent.rs). A batch's command has its caller's.
Fix: a session of the batch's own would take the command's terminal away. To trust no such child would make every sandbox in a batch wait for its closes.
"""
import os
import select
import subprocess
from pathlib import Path

SAVE = """
import os, sys, time
if os.fork():
    sys.exit()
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
    (a / "file").write_text("old")
    sandbox = subprocess.Popen([rig.binary, "batch", a, "--", "sh", "-c", 'echo $$; exec "$@"', "-", "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", "echo; read end"], **options)
    holder = int(sandbox.stdout.readline())
    sandbox.stdout.readline()
    first = Path(f"/proc/{holder}/task/{holder}/children").read_text().strip()
    limit = Path(f"/proc/{first}/limits").read_text().split("Max file locks")[1].split()[0]
    job = subprocess.Popen(["nsenter", "--target", first, "--pid", "--mount", "prlimit", f"--locks={limit}:", "python3", "-c", SAVE, a / "file"], **options)
    assert job.stdout.readline() == b"ready\n"
    rig.control(down=True)
    job.stdin.write(b"\n")
    has_returned = select.select([job.stdout], [], [], 2)[0]
    rig.control(down=False)
    rig.expect(not has_returned, "an outsider's close returned while the store was down")
    assert job.stdout.readline() == b"closed\n"
    sandbox.communicate(b"\n", timeout=60)
