"""While a lock is lost, a user whose programs take long to inspect does not keep other users from writing."""
import contextlib
import fcntl
import os
import subprocess
import threading
import time


def as_user(user):
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", "--rejoin")
    a.chmod(0o777), (a / "lock").touch(), (a / "file").touch(), (a / "file").chmod(0o666)
    holder = subprocess.Popen([*as_user(1000), "sh", "-c", 'exec 9<"$0"; flock -s 9; echo; read end', b / "lock"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    holder.stdout.readline()
    rig.cut("b")
    fcntl.flock(os.open(a / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    rig.heal("b")
    while "writes again" not in rig.log("b"):
        rig.tarn("rejoin", b)
        time.sleep(0.1)

    def try_to_write():
        with contextlib.suppress(OSError):
            os.open(b / "file", os.O_WRONLY)

    def crowd():
        """Each of these calls has a hundred ancestors, with 900 descriptors each."""
        for _ in range(900):
            os.open("/dev/null", os.O_RDONLY)
        for _ in range(100):
            if os.fork():
                time.sleep(600)
        for _ in range(300):
            threading.Thread(target=try_to_write).start()

    rig.tenant(1002, crowd)
    rig.expect(not subprocess.run([*as_user(1001), "mkdir", b / "made"]).returncode, "another user cannot write")
