"""If a run is killed, a file that a member was rewriting stays as it was saved, even if that member is slow to die, as a large one with threads is.

CONTROL=1 starts no thread.
"""
import os
import select
import signal
import subprocess

JOB = """
import os, threading, time
memory = b"x" * (300 << 20)
for _ in range(0 if os.environ.get("CONTROL") else 4):
    threading.Thread(target=time.sleep, args=(99,)).start()
os.write(os.open("saved", os.O_WRONLY | os.O_TRUNC), b"ha")
print(os.getpid(), os.getppid(), flush=True), time.sleep(99)
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for number, victim in enumerate(["front", "keeper"] * 3):
        (place := a / str(number)).mkdir()
        (place / "saved").write_text("whole")
        job = subprocess.Popen([rig.binary, "run", a, "--", "python3", "-c", JOB], cwd=place, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
        member, keeper = map(int, job.stdout.readline().split())
        ended = os.pidfd_open(member)
        os.kill(job.pid if victim == "front" else keeper, signal.SIGKILL)
        assert select.select([ended], [], [], 60)[0] and job.wait(60) in (125, -signal.SIGKILL)
        found = [(mount / place.name / "saved").read_text() for mount in (a, b)]
        rig.expect(found == ["whole"] * 2, f"killing the {victim} left {found}")
