"""An outage fails the close at a job's exit. The store comes back, and the 40 MB that were kept need a minute to go over a slow link.

Meanwhile another program's rename and fsync of unrelated directories succeed.
"""
import subprocess
import time

from rig import sh

TIMEOUT = 150
JOB = "import os; input(); os.write(1, os.urandom(40 << 20))"


def run(rig):
    rig.start(latency="5", store_flags=("--bandwidth-mb", "10"))
    rig.mount("b")
    a = rig.mount("a")
    sh("mkdir", "-p", a / "one/x", a / "two", a / "job")
    job = subprocess.Popen(["bash", "-c", 'python3 -c "$0" >job/result', JOB], cwd=a, bufsize=0, stdin=subprocess.PIPE)
    time.sleep(2)
    job.stdin.write(b"\n")
    rig.control(down=True)
    time.sleep(47)
    sh(*rig.host("a"), "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "5mbit", "burst", "64kb", "latency", "500ms")
    rig.control(down=False)
    time.sleep(5)
    calls = [subprocess.Popen(call.split(), cwd=a, stderr=subprocess.PIPE, text=True) for call in ("mv one/x one/y", "sync two")]
    for call in calls:
        said = call.communicate()[1]
        rig.expect(not said, said.strip())
