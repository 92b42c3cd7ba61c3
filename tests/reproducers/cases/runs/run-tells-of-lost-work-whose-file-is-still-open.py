"""`job > result && publish` is in a run, and a kill loses what the job has written. The run does not tell of it, though a helper has the file open."""
import subprocess

from lost_extensions import kill_daemon

JOB = """import subprocess, sys; subprocess.Popen(["sleep", "8"], stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL); print("work"); print(file=sys.stderr); input()"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    script = """python3 -uc "$0" >result && echo published; read go"""
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", script, JOB], cwd=a, bufsize=0,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    kill_daemon(rig)
    job.stdin.write(b"\n")
    told, found = job.stdout.readline(), (b / "result").read_bytes()
    rig.expect(not told or found == b"work\n", f"the run printed {told}, and the result is {found}")
