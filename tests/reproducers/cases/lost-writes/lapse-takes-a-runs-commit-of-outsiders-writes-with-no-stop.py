"""With `--rejoin`, a lapse takes a run's commit of writes that a program in no run has made or seen. The mount waits for its operator, so that program's script empties no saved file.

On one mount a script waits until a run's file has bytes, and the run then closes it. On the other a script does `job >> log && cp log file`, and a run merely reads the log.
CONTROL=1 has the runs neither close nor read, so that the same faults find the writes still staged.
"""
import os
import subprocess
import sys
import time

from lost_extensions import saved_bytes

TIMEOUT = 150
WRITER = "import os; f = os.open('draft', os.O_WRONLY); os.write(f, b'new'); print(flush=True), input(), os.close(f), input()"
WAITER = "until [ -s draft ]; do sleep 0.1; done; echo; read; cp draft file && sync file"
READER = "print(flush=True), input(), open('draft').read(), input()"
APPENDER = """python3 -uc 'import sys; input(); print("new", end=""); print(file=sys.stderr); input()' >> draft && cp draft file && sync file"""


def run(rig):
    def start(name, *argv):
        return subprocess.Popen(argv, cwd=rig.home / name, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)

    rig.start(latency="5")
    rig.tarn("create", "s3://b/w", check=True)
    a, c = rig.mount("a", "--rejoin"), rig.mount("c", "--rejoin", url="s3://b/w")
    for point in a, c:
        (point / "draft").write_text(""), (point / "file").write_text("old")
    runs = [start(point.name, rig.binary, "run", point, "--", sys.executable, "-c", program) for point, program in ((a, WRITER), (c, READER))]
    assert all(job.stdout.readline() for job in runs)
    waiter, appender = start("a", "bash", "-c", WAITER), start("c", "bash", "-c", APPENDER)
    assert waiter.stdout.readline()
    appender.stdin.write(b"\n")
    assert appender.stdout.readline()
    rig.control(down=True)
    if not os.environ.get("CONTROL"):
        for job in runs:
            job.stdin.write(b"\n")
    time.sleep(0.4)
    rig.pause("a"), rig.pause("c")
    time.sleep(34)
    rig.control(down=False)
    rig.resume("a"), rig.resume("c")
    for job in runs:
        job.wait(60)
    for script, point, did in (waiter, a, "seen"), (appender, c, "made"):
        rig.tarn("run", point, "--", "true")  # It waits for a rejoin that is under way.
        script.communicate(b"\n")
        found = saved_bytes(point / "file")
        rig.expect(found in (b"old", b"new"), f"a script that had {did} the writes exited with {script.returncode}, and left {found} in a saved file")
