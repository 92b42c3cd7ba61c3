"""A run or a batch answers for an inner batch's lost write, even across a third that has ended or is of another mount."""
import os
import signal
import subprocess
import time

from lost_extensions import rejoin, saved_bytes

WRITER = "import os, sys, time; time.sleep(1); os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'result'); print(flush=True); time.sleep(3)"
MIDDLES = {"of-another-mount": '"$1" batch ../other -- "$@"', "that-has-ended": """"$1" batch . -- sh -c '"$@" & sleep 0.5' - "$@" """}


def run(rig):
    rig.start(latency="5")
    rig.tarn("create", "s3://b/other", check=True)
    rig.mount("other", url="s3://b/other")
    a, jobs = rig.mount("a", "--restart"), {}
    for kind in "run", "batch":
        for middle, script in MIDDLES.items():
            name, script = f"{kind}-over-a-batch-{middle}", '"$@"' if os.environ.get("CONTROL") else script
            inner = [rig.binary, "batch", ".", "--", "python3", "-c", WRITER, name]
            jobs[name] = subprocess.Popen([rig.binary, kind, ".", "--", "sh", "-c", f"{script} | cat", "-", *inner],
                                          cwd=a, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    for job in jobs.values():
        job.stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    for job in jobs.values():
        job.communicate(timeout=60)
    rejoin(rig)
    for name, job in jobs.items():
        found = saved_bytes(a / name)
        rig.expect(job.returncode == 125 or found == b"result", f"a {name} exited with {job.returncode}, and the output is {found}")
