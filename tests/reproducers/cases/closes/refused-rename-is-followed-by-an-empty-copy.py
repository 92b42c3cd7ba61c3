"""A kill loses the write of `command > tmp`. Python's `shutil.move` and Perl's `File::Copy::move` then leave the old file or the new one."""
import subprocess

from lost_extensions import kill_daemon

MOVERS = {
    "python": """python3 -c 'import shutil; shutil.move("tmp", "settings")'""",
    "perl": """perl -MFile::Copy -e 'move("tmp", "settings") or die $!'""",
}
GENERATOR = """python3 -uc 'import sys; print("new"); print(file=sys.stderr); input()' >tmp"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    jobs = {}
    for name, mover in MOVERS.items():
        (a / name).mkdir()
        (a / name / "settings").write_text("old\n")
        script = f"{GENERATOR} && {mover}"
        jobs[name] = subprocess.Popen(["bash", "-c", script], cwd=a / name, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        jobs[name].stderr.readline()
    kill_daemon(rig)
    for name, job in jobs.items():
        job.communicate(b"\n", timeout=60)
        found = (b / name / "settings").read_text()
        rig.expect(found in ("old\n", "new\n"), f"the save by {name} exited with {job.returncode}, and the closed file now holds {found!r}")
