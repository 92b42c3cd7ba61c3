"""`job > result && publish` is in a run, and an outage fails the close at the job's exit. Nothing more leaves the run until those writes are durable, though a helper has the file open."""
import subprocess
import time

SIZE = 40 << 20
JOB = f"""import os, subprocess, sys; subprocess.Popen(["sleep", "600"], stdin=subprocess.DEVNULL); input(); os.write(1, os.urandom({SIZE})); os.mkdir(sys.argv[1]); input()"""


def run(rig):
    rig.start(latency="20-80", store_flags=("--bandwidth-mb", "10"))
    b, a = rig.mount("b"), rig.mount("a")
    script = """echo ready; python3 -c "$0" "$1" >result && echo published; read go"""
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", script, JOB, rig.home / "written"], cwd=a, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    time.sleep(2)
    job.stdin.write(b"\n")
    while not (rig.home / "written").exists():
        time.sleep(0.01)
    rig.control(down=True)
    job.stdin.write(b"\n")
    time.sleep(47)
    rig.control(down=False)
    told = job.stdout.readline()
    rig.kill("a")
    left = (b / "result").stat().st_size
    rig.expect(told == b"published\n" and left == SIZE, f"the run printed {told}, and a crash then left {left} of {SIZE} bytes")
