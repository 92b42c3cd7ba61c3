"""A record that a mount with read-only keys has shown after the steward's death keeps its offset, even if that mount never finds the next steward.

The writer whose earlier write is in its way has joined after that mount, and holds the file's guard throughout.
"""
import subprocess
import sys

START, RECORD = b"start\n", b"record\n"
JOB = f"import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'earlier', {len(START)}); print(flush=True); sys.stdin.read()"


def run(rig):
    rig.start(latency="5")
    rig.mount("steward")
    c = rig.mount("c", "--read-only", env={"AWS_ACCESS_KEY_ID": "reader"})
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(START)
    job = subprocess.Popen([sys.executable, "-c", JOB, a / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    with open(b / "log", "ab") as log:
        log.write(RECORD)
    rig.pause("a"), rig.pause("b"), rig.kill("steward")
    assert (c / "log").read_bytes() == START + RECORD
    rig.kill("c"), rig.resume("a"), rig.resume("b")
    job.communicate()
    log = (b / "log").read_bytes()
    rig.expect(log == START + RECORD, f"the record had been read, and the log is now {log}")
