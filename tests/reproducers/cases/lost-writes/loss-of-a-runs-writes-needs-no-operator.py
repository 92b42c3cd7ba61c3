"""A kill or a lapse loses the write of a program in a run. Every run ends with 125, and the mount goes on by itself, unless a program outside has seen that write.

Another run has a lock, which ends with it.
"""
import os
import subprocess
import sys
import time

from lost_extensions import rejoin

TIMEOUT = 240
WRITER = "import os; os.write(os.open('draft', os.O_WRONLY), b'lost, and longer'); print(flush=True), os.read(0, 1)"
HOLDER = "import fcntl, os; fcntl.lockf(os.open('lock', os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX); print(flush=True), input()"
LOOKS = {"nobody": lambda path: None, "a reader": lambda path: path.read_text(), "a stat": os.stat}


def run(rig):
    def lapse(name):
        rig.pause(name), time.sleep(34), rig.resume(name)

    rig.start(latency="5")
    b = rig.mount("b")
    rig.mount("a", "--restart"), rig.mount("c", "--rejoin")
    for name, lose, looker in [*(("a", rig.restart, looker) for looker in LOOKS), ("c", lapse, "nobody")]:
        point = rig.home / name
        (b / "draft").write_text("old")
        runs = [subprocess.Popen([rig.binary, "run", point, "--", sys.executable, "-c", program], cwd=point, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                for program in (HOLDER, WRITER)]
        assert all(job.stdout.readline() for job in runs)
        LOOKS[looker](point / "draft")
        lose(name)
        rig.expect((statuses := [job.wait(60) for job in runs]) == [125, 125], f"on {name}, the runs ended with {statuses}")
        again = [rig.binary, "run", point, "--", "sh", "-c", "cat draft && echo new >draft"]
        if looker != "nobody":
            rig.expect(subprocess.run(again, cwd=point, check=False).returncode == 125, f"it went on, though {looker} had seen the write")
            rejoin(rig, name)
        done = subprocess.run(again, cwd=point, check=False, stdout=subprocess.PIPE)
        found = done.returncode, done.stdout, (b / "draft").read_text()
        rig.expect(found == (0, b"old", "new\n"), f"on {name}, where {looker} had seen the write, the next run gave {found}")
