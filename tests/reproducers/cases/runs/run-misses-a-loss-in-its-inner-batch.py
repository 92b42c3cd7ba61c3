"""A run or a batch gives 125 if a write is lost in a batch that is nested in it, whatever its script does with that one's status."""
import os
import signal
import subprocess
import time

from lost_extensions import rejoin, saved_bytes

WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'result'); print(flush=True); input()"


def run(rig):
    rig.start(latency="5")
    a, jobs = rig.mount("a", "--restart"), {}
    inner = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "batch", ".", "--"]
    for kind in "run", "batch":
        jobs[kind] = subprocess.Popen([rig.binary, kind, ".", "--", "sh", "-c", '"$@" | cat', "-", *inner, "python3", "-c", WRITER, kind],
                                      cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        jobs[kind].stdout.readline()
    os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(1)
    for job in jobs.values():
        job.communicate(b"\n", timeout=60)
    rejoin(rig)
    for kind, job in jobs.items():
        found = saved_bytes(a / kind)
        rig.expect(job.returncode == 125 or found == b"result", f"tarn {kind} exited with {job.returncode}, and the output is {found}")
