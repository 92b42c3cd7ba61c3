"""Under a daemon that may not trace its callers, one user's idle program that has lost a lock keeps other users from writing after a rejoin, until it gives the lock up.

Cause: their requests are the same as those of that program's children, which may have any user id. So this case contradicts
`untraced-child-writes-under-a-lost-lock`, which guards data and wins (journal/bugs/lost-lock-stops-other-unseen-users.md).
"""
import fcntl
import os
import subprocess
import time

from rig import Bug


def as_user(user):
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", "--rejoin", prefix=rig.without_tracing())
    a.chmod(0o777), (a / "lock").touch()
    holder = subprocess.Popen([*as_user(1000), "sh", "-c", 'exec 9<"$0"; flock -s 9; echo; read end', b / "lock"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    holder.stdout.readline()
    rig.cut("b")
    fcntl.flock(os.open(a / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    rig.heal("b")
    deadline = time.monotonic() + 60
    while "writes again" not in rig.log("b"):
        if time.monotonic() > deadline:
            raise Bug("the mount has not rejoined")
        time.sleep(0.1)
    for user, is_stranger in (1001, True), (1000, False), (0, False):
        subprocess.run([*as_user(user), "mkdir", b / str(user)])
        rig.expect((b / str(user)).exists() == is_stranger, f"user {user} {'cannot' if is_stranger else 'can'} write")
