"""`job > result && publish` is in a run, and a kill loses what the job has written. The run does not tell of it, though an outsider's `syncfs` has been told."""
import subprocess

from lost_extensions import kill_daemon

SCRIPT = """python3 -uc 'import sys; print("work"); print(file=sys.stderr); input()' >result && echo published; read go"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", SCRIPT], cwd=a, bufsize=0,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    kill_daemon(rig)
    subprocess.run(["sync", "--file-system", a], check=False)
    job.stdin.write(b"\n")
    told, found = job.stdout.readline(), (b / "result").read_bytes()
    rig.expect(not told or found == b"work\n", f"the run printed {told}, and the result is {found}")
