"""A daemon that may not read its callers' descriptors cannot tell who has a lost lock. So after a rejoin it refuses everybody's changes,
says why in its log, and admits them all once that lock is given up.
"""
import fcntl
import os
import subprocess
import time


def may_write(mount, user):
    return not subprocess.run(["mkdir", mount / str(user)], user=user, group=user, extra_groups=[], check=False).returncode


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", "--rejoin", prefix=rig.without_tracing())
    a.chmod(0o777)
    (a / "lock").touch()
    script = 'exec 9<"$0"; flock -s 9; echo; read end; flock -u 9'
    holder = subprocess.Popen(["sh", "-c", script, b / "lock"], user=1000, group=1000, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    rig.cut("b")
    fcntl.flock(os.open(a / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    rig.heal("b")
    while "writes again" not in rig.log("b"):
        rig.tarn("rejoin", b)
        time.sleep(0.1)
    users = 0, 1000, 1001
    rig.expect(not any(may_write(b, user) for user in users), "a caller that cannot be judged has made a change")
    rig.expect(f"lost lock on inode {(a / 'lock').stat().st_ino} " in rig.log("b"), "the log does not name the locked file")
    holder.communicate(b"\n")
    rig.expect(all(may_write(b, user) for user in users), "changes are refused after the lock has been given up")
