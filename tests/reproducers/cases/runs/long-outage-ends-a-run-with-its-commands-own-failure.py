"""A command that fails after a long outage has failed its `fsync` gives 125. One that fails by itself meanwhile keeps its own status.

The same holds if the call is failed by an heir that has no store.
"""
import os
import signal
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
    rig.tarn("create", "s3://b/other", check=True)
    a, restarted = rig.mount("a"), rig.mount("restarted", "--restart", url="s3://b/other")
    failures, failed = os.pipe()
    options, jobs = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}, []
    for mount in a, restarted:
        (mount / "directory").mkdir()
        jobs.append(subprocess.Popen([rig.binary, "run", mount, "--pass-fd", str(failed), "--", "python3", "-c", JOB, str(failed)], cwd=mount, pass_fds=[failed], **options))
    os.close(failed)
    idle = subprocess.Popen([rig.binary, "run", a, "--", "sh", "-c", "echo; read go; exit 3"], **options)
    assert all(command.stdout.readline() for command in (*jobs, idle))
    rig.control(down=True)
    os.kill(rig.pids["restarted"], signal.SIGKILL)
    for job in jobs:
        job.stdin.write(b"\n")
    assert os.read(failures, 1) and os.read(failures, 1)
    rig.control(down=False)
    idle.stdin.write(b"\n")
    statuses = [command.wait(90) for command in (*jobs, idle)]
    rig.expect(statuses == [125, 125, 3], f"the two jobs and the idle command gave {statuses}")
