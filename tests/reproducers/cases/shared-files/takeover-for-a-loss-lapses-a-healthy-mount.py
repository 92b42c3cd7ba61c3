"""A daemon of f13bc70f is the steward, and two of its members cannot reach each other. One loses a file's writes, and the other does not lapse."""
import os
import signal
import subprocess
import time

from rig import sh

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = "import os, sys; f = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); os.write(f, b'new'); print(); sys.stdin.read(); os.fsync(f)"


def writer(path):
    process = subprocess.Popen(["python3", "-uc", WRITER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    process.stdout.readline()
    return process


def run(rig):
    rig.start(latency="5")
    this, rig.binary = rig.binary, os.environ["LAST_TARN"]
    rig.mount("steward")
    healthy = rig.mount("healthy")
    rig.binary = this
    a = rig.mount("a", "--restart")
    bystander, _loser = writer(healthy / "open"), writer(a / "next")
    sh(*rig.host("a"), "nft", "table ip split { chain i { type filter hook input priority 0; ip saddr 10.200.0.3 drop; }; }")
    time.sleep(2)
    if not CONTROL:
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(38)
    rig.heal("a")
    bystander.stdin.close()
    rig.expect(bystander.wait() == 0, "the healthy mount's fsync failed")
    rig.expect("has lapsed" not in rig.log("healthy"), "the healthy mount lapsed")
