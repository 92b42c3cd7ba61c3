"""A record moves though a mount with read-only keys has shown it, if that mount has come and gone while the steward was silent.

Cause: it can write nothing, and had nobody to tell, so the others see just what they would without it (journal/bugs/append-moves-after-its-poller-has-gone.md).
"""
import subprocess
import sys

START, RECORD = b"start\n", b"record\n"
JOB = f"import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'earlier', {len(START)}); print(flush=True); sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(START)
    job = subprocess.Popen([sys.executable, "-c", JOB, a / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    with open(b / "log", "ab") as log:
        log.write(RECORD)
    rig.pause("a"), rig.pause("b")
    c = rig.mount("c", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    assert (c / "log").read_bytes() == START + RECORD
    rig.kill("c"), rig.resume("a"), rig.resume("b")
    job.communicate()
    log = (b / "log").read_bytes()
    rig.expect(log == START + RECORD, f"the record had been read, and the log is now {log}")
