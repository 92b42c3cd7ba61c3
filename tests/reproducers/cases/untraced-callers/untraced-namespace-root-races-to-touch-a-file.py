"""Root of a user namespace cannot set the times of a file that it has lost, even by racing `futimens` against `fstat` under a daemon that may not trace its callers."""
import ctypes
import itertools
import os
import subprocess
import threading
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=rig.without_tracing())
    namespace = subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    namespace.stdout.readline()
    for name in "uid_map", "gid_map":
        with open(f"/proc/{namespace.pid}/{name}", "w") as table:
            table.write("0 1000 1\n1 100000 65536\n")

    def may_touch(name, owner):
        (a / name).touch(), os.chown(a / name, 100001, 100001)
        with open(b / name) as file:
            os.chown(a / name, owner, owner)
            # A slow daemon makes the race easy to win.
            rig.pause("b")
            if not (user := os.fork()):
                try:
                    assert ctypes.CDLL(None).setns(os.open(f"/proc/{namespace.pid}/ns/user", os.O_RDONLY), 0) == 0
                    os.setgroups([]), os.setgid(0), os.setuid(0)
                    threading.Timer(0.02, os.fstat, [file.fileno()]).start()
                    os.utime(file.fileno())
                    os._exit(0)
                finally:
                    os._exit(1)
            time.sleep(0.1)
            rig.resume("b")
            return os.waitpid(user, 0)[1] == 0

    assert may_touch("kept", 100001)
    end = time.monotonic() + 10
    attempts = itertools.takewhile(lambda _: time.monotonic() < end, itertools.count())
    wins = any(may_touch(f"lost-{number}", 0) for number in attempts)
    rig.expect(not wins, "a user set the times of root's file")
