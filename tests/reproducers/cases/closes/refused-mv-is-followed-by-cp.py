"""A kill loses the write of `command > tmp`. On either mount, even after a rejoin, `mv tmp settings || cp tmp settings` then leaves the saved file, which can still be written."""
import subprocess

from lost_extensions import kill_daemon, rejoin

GENERATOR = """python3 -uc 'import sys; print("new"); print(file=sys.stderr); input()' >tmp"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "settings").write_text("old\n")
    job = subprocess.Popen(["bash", "-c", GENERATOR], cwd=a, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    kill_daemon(rig)
    job.communicate(b"\n", timeout=60)
    rejoin(rig)
    for point in a, b:
        status = subprocess.run(["bash", "-c", "mv tmp settings || cp tmp settings"], cwd=point, check=False).returncode
        found = (b / "settings").read_text()
        rig.expect(status and found == "old\n", f"on {point.name} it exited with {status}, and the saved file holds {found!r}")
        (point / "settings").write_text("old\n")
