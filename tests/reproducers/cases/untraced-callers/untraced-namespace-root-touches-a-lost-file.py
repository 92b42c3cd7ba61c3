"""Root of a user namespace cannot set a file's times to the present, once another mount has taken that file from one of the namespace's ids.

That holds through a descriptor, and for a caller whom the daemon may not trace.
"""
import ctypes
import os
import subprocess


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
            if not (user := os.fork()):
                try:
                    assert ctypes.CDLL(None).setns(os.open(f"/proc/{namespace.pid}/ns/user", os.O_RDONLY), 0) == 0
                    os.setgroups([]), os.setgid(0), os.setuid(0)
                    os.utime(file.fileno())
                    os._exit(0)
                finally:
                    os._exit(1)
            return os.waitpid(user, 0)[1] == 0

    assert may_touch("kept", 100001)
    rig.expect(not may_touch("lost", 0), "a user set the times of root's file")
