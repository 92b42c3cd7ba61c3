"""If a run, its keeper or a guest gets SIGKILL, a file that a member was rewriting stays as it was saved, and can be read at once.

A new file keeps what was written to it. The end of a guest ends no other command.
"""
import os
import select
import signal
import subprocess

JOB = """
import os
os.write(os.open("saved", os.O_WRONLY | os.O_TRUNC), b"ha"), os.write(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), b"begun")
print(os.getpid(), os.getppid(), flush=True), input()
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    first = subprocess.Popen([rig.binary, "run", a, "--join", "--", "sh", "-c", "echo; read end"], **options)
    first.stdout.readline()
    for joins in [], ["--join"]:
        for victim in "front", "keeper":
            (place := a / f"{victim}{len(joins)}").mkdir()
            (place / "saved").write_text("whole")
            job = subprocess.Popen([rig.binary, "run", a, *joins, "--", "python3", "-c", JOB], cwd=place, **options)
            member, keeper = map(int, job.stdout.readline().split())
            ended = os.pidfd_open(member)
            os.kill(job.pid if victim == "front" else keeper, signal.SIGKILL)
            assert select.select([ended], [], [], 60)[0] and job.wait(60) in (125, -signal.SIGKILL)
            found = [(mount / place.name / name).read_text() for mount in (a, b) for name in ("saved", "log")]
            rig.expect(found == ["whole", "begun"] * 2, f"with {joins}, killing the {victim} left {found}")
    first.communicate(b"\n", timeout=60)
    rig.expect(first.returncode == 0, f"the first command gave {first.returncode}")
