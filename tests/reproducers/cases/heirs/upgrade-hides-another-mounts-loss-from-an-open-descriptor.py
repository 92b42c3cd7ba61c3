"""A worker's mount loses its writes, and its fsync says so. So does that of a descriptor that was open on another mount, which has been upgraded since."""
import subprocess
import sys
import time

from lost_extensions import kill_daemon

HOLDER = """
import os, sys
file = os.open(sys.argv[1], os.O_RDWR)
os.write(file, sys.argv[2].encode())
print(flush=True)
input()
os.fsync(file)
"""


def hold(path, text=""):
    holder = subprocess.Popen([sys.executable, "-c", HOLDER, path, text], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    holder.stdout.readline()
    return holder


def syncs(holder):
    holder.communicate(b"\n")
    return holder.returncode == 0


def run(rig):
    rig.start(latency="5")
    (b := rig.mount("b")).joinpath("file").touch()
    leader, worker = hold(b / "file"), hold(rig.mount("a", "--restart") / "file", "body")
    kill_daemon(rig)
    assert not syncs(worker)
    time.sleep(1)
    rig.tarn("upgrade", b, check=True)
    rig.expect(not syncs(leader), "the fsync of a descriptor that was open during the loss succeeded")
    assert (b / "file").read_bytes() == b""
