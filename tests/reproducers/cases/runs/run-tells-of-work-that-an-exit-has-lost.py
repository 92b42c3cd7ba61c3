"""`job > result && publish` is in a run, and a kill loses what the job has written. Though its exit cannot report that, nothing more leaves the run."""
import subprocess

from lost_extensions import kill_daemon

SCRIPT = """python3 -uc 'import sys; print("work"); print(file=sys.stderr); input()' >result && echo published; read go"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", "--restart")
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", SCRIPT], cwd=a, bufsize=0,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    kill_daemon(rig)
    job.stdin.write(b"\n")
    told = job.stdout.readline()
    said = job.communicate(b"\n", timeout=60)[1].decode()
    found = (rig.mount("b") / "result").read_bytes()
    rig.expect(not told or found == b"work\n", f"the run printed {told}, the result is {found}, and it ended with {job.returncode}: {said!r}")
