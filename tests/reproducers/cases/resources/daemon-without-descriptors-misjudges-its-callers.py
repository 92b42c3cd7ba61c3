"""A daemon that has no descriptor free still sees its callers' groups and calls, and gives them the same answers."""
import os
import resource
import socket
import time

from rig import sh

TIMEOUT = 60


def run(rig):
    rig.start(latency="0")
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    a, b = rig.mount("a"), rig.mount("b", prefix=["prlimit", f"--nofile=1024:{hard}"])
    rig.expect(resource.prlimit(rig.pids["b"], resource.RLIMIT_NOFILE) == (hard, hard), "the daemon has kept its soft limit")
    for name in "log", "given":
        (b / name).write_bytes(b"one")
        (a / name).read_bytes()
    (b / "team").mkdir()
    os.chown(b / "team", 0, 2001), os.chmod(b / "team", 0o770)
    log = os.open(b / "log", os.O_RDWR)
    os.truncate(b / "given", 1)

    def taken():
        return set(map(int, os.listdir(f"/proc/{rig.pids['b']}/fd")))

    limit = max(taken()) + 1
    resource.prlimit(rig.pids["b"], resource.RLIMIT_NOFILE, (limit, hard))
    address = sh(*rig.host("b"), "hostname", "-I").split()[0]
    port = sh(*rig.host("b"), "ss", "-ltnH").split()[3].rpartition(":")[2]
    connections = [socket.create_connection((address, int(port))) for _ in range(limit)]

    def append():
        with open(a / "log", "ab") as other:
            other.write(b"two")
        os.pwritev(log, [b"three"], 0, os.RWF_APPEND)
        return os.fstat(log).st_size == 11

    def see_new_owner():
        os.chown(a / "given", 5, 5)
        return (b / "given").stat().st_uid == 5

    def use_a_group():
        rig.tenant(2000, (b / "team/new").mkdir)
        rig.tenant(2000, lambda: os.setxattr(b / "team", "system.tarn.mark", b"new"))
        return True

    for step in append, see_new_owner, use_a_group:
        while set(range(limit)) - taken():
            time.sleep(0.01)
        try:
            rig.expect(step(), f"{step.__name__} gave a wrong answer")
        except (OSError, AssertionError) as error:
            rig.expect(False, f"{step.__name__} failed: {error}")
    for connection in connections:
        connection.close()
