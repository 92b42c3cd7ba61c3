"""An outsider in the session of `tarn run`, with a seccomp filter of its own, enters a pid namespace that the run has made, and is orphaned there. Its close waits for the store."""
import os
import select
import subprocess
from pathlib import Path

SAVE = """
import ctypes, os, struct, sys, time
PR_SET_SECCOMP, SECCOMP_MODE_FILTER, RETURN, ALLOW = 22, 2, 6, 0x7fff0000
rule = ctypes.create_string_buffer(struct.pack("HBBI", RETURN, 0, 0, ALLOW))
for _ in range(4):
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", 1, ctypes.addressof(rule))) == 0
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
    sandbox = subprocess.Popen([rig.binary, "run", a, "--", "sh", "-c", 'echo $$; exec "$@"', "-", "unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", "echo; read end"], **options)
    holder = int(sandbox.stdout.readline())
    sandbox.stdout.readline()
    first = Path(f"/proc/{holder}/task/{holder}/children").read_text().strip()
    job = subprocess.Popen(["nsenter", "--target", first, "--pid", "--mount", "python3", "-c", SAVE, a / "file"], **options)
    assert job.stdout.readline() == b"ready\n"
    rig.control(down=True)
    job.stdin.write(b"\n")
    has_returned = select.select([job.stdout], [], [], 2)[0]
    rig.control(down=False)
    rig.expect(not has_returned, "an outsider's close returned while the store was down")
    assert job.stdout.readline() == b"closed\n"
    sandbox.communicate(b"\n", timeout=60)
