"""A program locks an empty file that it has opened with `O_TRUNC`. A kill then fails neither others' locks, nor its batch, nor a directory's rename."""
import subprocess

from lost_extensions import kill_daemon

HOLDER = "import fcntl; lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX); print(flush=True); input()"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (project := a / "project").mkdir()
    (project / "lock").touch()
    holder = subprocess.Popen([rig.binary, "batch", a, "--", "python3", "-c", HOLDER],
                              cwd=project, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    kill_daemon(rig)
    said = subprocess.run(["flock", "--wait", "2", "lock", "true"], cwd=project, capture_output=True, text=True, check=False).stderr
    rig.expect(not said, f"a wait for the lock said {said!r}")
    holder.communicate(b"\n", timeout=60)
    rig.expect(holder.returncode == 0, f"the batch exited with {holder.returncode}")
    said = subprocess.run(["mv", "project", "renamed"], cwd=b, capture_output=True, text=True, check=False).stderr
    rig.expect(not said, f"another mount's rename said {said!r}")
