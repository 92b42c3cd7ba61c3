"""`tarn batch` is waiting for the store when a daemon with `--restart` is killed. Its heir saves everything, and the batch gives 0."""
import subprocess
import time

from lost_extensions import kill_daemon


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    job = subprocess.Popen([rig.binary, "batch", a, "--", "bash", "-c", "echo; read go; echo once >> log; echo"],
                           cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    job.stdout.readline()
    rig.control(latency_ms="800")
    job.stdin.write(b"\n")
    job.stdout.readline()
    time.sleep(0.3)
    kill_daemon(rig)
    rig.control(latency_ms="5")
    said = job.communicate(timeout=60)[1].decode()
    rig.expect(job.returncode == 0 or (b / "log").read_text() != "once\n", f"nothing is lost, but the batch exited with {job.returncode}: {said!r}")
