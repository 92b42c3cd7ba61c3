"""If the keeper of a run on a terminal is killed, a file that a member was rewriting stays as it was saved, though the hang-up kills that member at once.

CONTROL=1 gives the run no terminal.
"""
import os
import pty
import select
import signal
import subprocess
from pathlib import Path

JOB = """
import os, time
os.write(os.open("saved", os.O_WRONLY | os.O_TRUNC), b"ha")
print(os.getpid(), flush=True), time.sleep(99)
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for number in range(3):
        (place := a / str(number)).mkdir()
        (place / "saved").write_text("whole")
        control = os.environ.get("CONTROL")
        ours, its = os.pipe() if control else pty.openpty()
        job = subprocess.Popen(["setsid", *([] if control else ["-c"]), rig.binary, "run", a, "--", "python3", "-c", JOB],
                               cwd=place, stdin=subprocess.DEVNULL if control else its, stdout=its, stderr=its)
        with open(ours, "rb") as screen:
            ended = os.pidfd_open(int(screen.readline()))
            children = Path(f"/proc/{job.pid}/task/{job.pid}/children").read_text().split()
            os.kill(next(int(it) for it in children if "keeper" in Path(f"/proc/{it}/comm").read_text()), signal.SIGKILL)
            assert select.select([ended], [], [], 60)[0] and job.wait(60) == 125
        found = [(mount / place.name / "saved").read_text() for mount in (a, b)]
        rig.expect(found == ["whole"] * 2, f"killing the keeper left {found}")
