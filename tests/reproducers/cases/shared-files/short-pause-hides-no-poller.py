"""If a mount with read-only keys shows a record during a short pause of an idle steward, that record keeps its offset."""
import subprocess
import sys
import time

START, RECORD = b"start\n", b"record\n"
JOB = f"import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'earlier', {len(START)}); print(flush=True); sys.stdin.read()"
READER = "import os, sys; print(flush=True); sys.stdin.readline(); os.write(1, open(sys.argv[1], 'rb').read())"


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
    time.sleep(6)
    rig.pause("a"), rig.pause("b")
    reader.stdin.close()
    time.sleep(1.9)
    rig.kill("c"), rig.resume("a"), rig.resume("b")
    job.communicate()
    shown, log = reader.stdout.read(), (b / "log").read_bytes()
    rig.expect(log.startswith(shown), f"{shown} had been read, and the log is now {log}")
