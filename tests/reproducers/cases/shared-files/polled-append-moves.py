"""A record that a mount with read-only keys has shown while it had no steward keeps its offset, once that mount has found a steward again."""
import os
import subprocess
import sys
import time

START, RECORD = b"start\n", b"record\n"
JOB = f"import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'earlier', {len(START)}); print(flush=True); sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    a, b = rig.mount("a"), rig.mount("b")
    c = rig.mount("c", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    (a / "log").write_bytes(START)
    job = subprocess.Popen([sys.executable, "-c", JOB, a / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    with open(b / "log", "ab") as log:
        log.write(RECORD)
    rig.pause("a"), rig.pause("b"), rig.kill("steward")
    time.sleep(2)
    reader = os.open(c / "log", os.O_RDONLY)
    assert os.read(reader, 100) == START + RECORD
    rig.resume("a"), rig.resume("b")
    (b / "other").write_bytes(b"x")
    assert (c / "other").read_bytes() == b"x"
    job.communicate()
    log = (b / "log").read_bytes()
    rig.expect(log == START + RECORD, f"the record had been read, and the log is now {log}")
