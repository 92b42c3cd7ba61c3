"""A kill loses the write of a program in a run, which then starts a child. It still hears of the loss from its fsync, and can save again."""
import subprocess

from lost_extensions import kill_daemon

JOB = """
import os, subprocess
os.write(file := os.open("result", os.O_WRONLY | os.O_CREAT), b"work")
print(flush=True), input()
subprocess.run(["true"])
try:
    os.fsync(file)
except OSError:
    with open("result", "w") as again:
        again.write("work")
print("saved", flush=True), input()
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    job = subprocess.Popen([rig.binary, "run", a, "--", "python3", "-c", JOB], cwd=a, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    kill_daemon(rig)
    job.stdin.write(b"\n")
    told, found = job.stdout.readline(), (b / "result").read_text()
    rig.expect(told and found == "work", f"the run printed {told}, and the result is {found!r}")
