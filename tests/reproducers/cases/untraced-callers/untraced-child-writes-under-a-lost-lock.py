"""Under a daemon that may not trace its callers, after a rejoin, a child of a program that has lost a lock cannot write, even if it has taken another user id."""
import fcntl
import os
import subprocess
import time

AS_USER = ["setpriv", "--reuid=1000", "--regid=1000", "--clear-groups", "--inh-caps=+setuid", "--ambient-caps=+setuid"]
HOLDER = "exec 9<lock; flock -s 9; echo; read end; setpriv --reuid=1001 mkdir made"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", "--rejoin", prefix=rig.without_tracing())
    a.chmod(0o777), (a / "lock").touch()
    holder = subprocess.Popen([*AS_USER, "sh", "-c", HOLDER], cwd=b, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    holder.stdout.readline()
    rig.cut("b")
    fcntl.flock(os.open(a / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    rig.heal("b")
    deadline = time.monotonic() + 60
    while "writes again" not in rig.log("b") and time.monotonic() < deadline:
        rig.tarn("rejoin", b)
        time.sleep(0.1)
    holder.communicate(b"\n")
    rig.expect(not (a / "made").exists(), "the child has made a directory while another mount has the lock")
