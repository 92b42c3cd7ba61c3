"""`job > result && cp result data && touch done` is in a run, and a kill loses what the job has written. Though it prints nothing, the run ends, and `data` stays."""
import contextlib
import subprocess

from lost_extensions import kill_daemon

SCRIPT = """python3 -uc 'import sys; print("new"); print(file=sys.stderr); input()' >result && cp result data && touch done; read go"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "data").write_text("old\n")
    job = subprocess.Popen([rig.binary, "run", a, "--", "bash", "-c", SCRIPT], cwd=a, bufsize=0, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    kill_daemon(rig)
    job.stdin.write(b"\n")
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(30)
    is_done, data, status = (b / "done").exists(), (b / "data").read_text(), job.poll()
    rig.expect(data == ("new\n" if is_done else "old\n"), f"another mount finds data={data!r} and done={is_done}, and the run's status is {status}")
    rig.expect(is_done or status == 125, f"the run's status is {status}")
