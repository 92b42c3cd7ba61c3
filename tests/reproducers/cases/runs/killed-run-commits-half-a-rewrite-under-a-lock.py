"""If a run is killed, a file that a member was rewriting stays as it was saved, even if that had locked it through another descriptor.

CONTROL=1 locks the descriptor that writes.
"""
import os
import select
import subprocess

JOB = """
import fcntl, os, time
fcntl.lockf(locked := os.open("saved", os.O_RDWR), fcntl.LOCK_EX)
file = locked if os.environ.get("CONTROL") else os.open("saved", os.O_WRONLY)
os.ftruncate(file, 0), os.write(file, b"ha")
print(os.getpid(), flush=True), time.sleep(99)
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "saved").write_text("whole")
    job = subprocess.Popen([rig.binary, "run", a, "--", "python3", "-c", JOB], cwd=a, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    ended = os.pidfd_open(int(job.stdout.readline()))
    job.kill()
    assert select.select([ended], [], [], 60)[0]
    found = [(mount / "saved").read_text() for mount in (a, b)]
    rig.expect(found == ["whole"] * 2, f"the kill left {found}")
