"""A program in a run hears that a kill has lost its write, and saves the file again. Its exit does not end the run, even after an upgrade."""
import subprocess

from lost_extensions import kill_daemon

JOB = """
import os
os.write(file := os.open("result", os.O_WRONLY | os.O_CREAT), b"work")
print(flush=True), input()
try:
    os.fsync(file)
except OSError:
    with open("result", "w") as again:
        again.write("work")
print("saved", flush=True), input()
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", """python3 -c "$0"; sleep 1; echo next; read go""", JOB],
                           cwd=a, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    kill_daemon(rig)
    job.stdin.write(b"\n")
    assert job.stdout.readline() == b"saved\n"
    rig.tarn("upgrade", a, check=True)
    job.stdin.write(b"\n")
    rig.expect(job.stdout.readline() == b"next\n", "the run was ended at the exit of a program that had heard of its loss, and mended it")
