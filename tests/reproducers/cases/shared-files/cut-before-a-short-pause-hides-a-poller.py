"""If a mount with read-only keys shows a record, that record keeps its offset, even if the mount was cut off from an idle steward about a second before the steward paused for 2 s."""
import subprocess
import sys
import time
from pathlib import Path

START, RECORD = b"start\n", b"record\n"
JOB = f"import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'earlier', {len(START)}); print(flush=True); sys.stdin.read()"
READER = "import os, sys; print(flush=True); sys.stdin.readline(); os.write(1, open(sys.argv[1], 'rb').read())"


def await_heartbeat(pid):
    counters = Path(f"/proc/{pid}/net/dev")
    before = counters.read_text()
    while counters.read_text() == before:
        time.sleep(0.005)


def run(rig):
    rig.start("--read-only-keys", latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    c = rig.mount("c", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    reader = subprocess.Popen([sys.executable, "-c", READER, c / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    reader.stdout.readline()
    (a / "log").write_bytes(START)
    job = subprocess.Popen([sys.executable, "-c", JOB, a / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    with open(b / "log", "ab") as log:
        log.write(RECORD)
    time.sleep(5)
    await_heartbeat(rig.pids["c"])
    rig.cut("c", store=False)
    reader.stdin.close()
    time.sleep(1.2)
    # The other writer is paused too, so that it does not take over.
    rig.pause("a"), rig.pause("b")
    time.sleep(1.9)
    rig.kill("c"), rig.resume("a"), rig.resume("b")
    job.communicate()
    shown, log = reader.stdout.read(), (b / "log").read_bytes()
    rig.expect(log.startswith(shown), f"{shown} had been read, and the log is now {log}")
