"""A lone mount lapses with a shell's `echo > file` unstored, and another saves that file afresh. Once the first is back, the saved file can still be renamed."""
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "file").write_text("old")
    script = f"echo; read _; {'' if CONTROL else f'echo lost > {a}/file'}"
    job = subprocess.Popen([rig.binary, "batch", a, "--", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           stderr=subprocess.DEVNULL, env=rig.env)
    job.stdout.readline()
    rig.cut("a")
    job.stdin.close()
    b = rig.mount("b")
    for _ in range(36):
        (b / "file").stat()
        time.sleep(1)
    (b / "file").write_text("saved")
    rig.heal("a")
    job.wait()
    time.sleep(6)
    try:
        (b / "file").rename(b / "other")
    except OSError as error:
        rig.expect(False, f"the rename of a file that was saved afresh gave: {error.strerror}")
        with open(b / "file") as file:
            try:
                os.fsync(file.fileno())
            except OSError as error:
                rig.expect(False, f"its fsync gave: {error.strerror}")
