"""A command that fails after a long outage has failed its `fsync` gives 125. One that fails by itself meanwhile keeps its own status."""
import os
import subprocess

JOB = """
import os, sys
file = os.open("directory", os.O_RDONLY)
print(flush=True), input()
try:
    os.mkdir("directory/new"), os.fsync(file)
except OSError:
    os.write(int(sys.argv[1]), b"!")
    sys.exit(3)
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "directory").mkdir()
    failures, failed = os.pipe()
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    job = subprocess.Popen([rig.binary, "run", a, "--pass-fd", str(failed), "--", "python3", "-c", JOB, str(failed)], cwd=a, pass_fds=[failed], **options)
    os.close(failed)
    idle = subprocess.Popen([rig.binary, "run", a, "--", "sh", "-c", "echo; read go; exit 3"], **options)
    assert job.stdout.readline() and idle.stdout.readline()
    rig.control(down=True)
    job.stdin.write(b"\n")
    assert os.read(failures, 1)
    rig.control(down=False)
    idle.stdin.write(b"\n")
    statuses = job.wait(90), idle.wait(90)
    rig.expect(statuses == (125, 3), f"the job and the idle command gave {statuses}")
