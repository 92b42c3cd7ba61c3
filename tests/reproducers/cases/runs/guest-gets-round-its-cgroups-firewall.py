"""The sockets that stand in for a guest's are in the guest's cgroup, and not the first keeper's, so a firewall that goes by cgroup judges the guest."""
import os
import socket
import subprocess
import time
from pathlib import Path

GUEST = """
import socket
server, client = socket.create_server(("127.0.0.1", 7000)), socket.create_connection(("127.0.0.1", 7001))
sender = socket.socket(type=socket.SOCK_DGRAM)
bound = socket.socket(type=socket.SOCK_DGRAM)
bound.bind(("127.0.0.1", 7003)), sender.sendto(b"!", ("127.0.0.1", 7002))
print(flush=True), input()
"""


def cgroup_of(kind, condition):
    return subprocess.run(["ss", "-Hn", "--cgroup", kind, condition], check=True, capture_output=True, text=True).stdout.split("cgroup:")[1].strip()


def run(rig):
    rig.start(latency="5")
    join, hierarchy = [rig.binary, "run", rig.mount("a"), "--join", "--"], rig.home / "cgroups"
    hierarchy.mkdir()
    subprocess.run(["mount", "-t", "cgroup2", "none", hierarchy], check=True)
    own = Path("/proc/self/cgroup").read_text().split("0::/")[1].strip()
    (group := hierarchy / own / f"tarn-case-{os.urandom(8).hex()}").mkdir()
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    try:
        first = subprocess.Popen([*join, "sh", "-c", "echo; read end"], **options)
        first.stdout.readline()
        server, receiver = socket.create_server(("127.0.0.1", 7001)), socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind(("127.0.0.1", 7002))
        guest = subprocess.Popen(["sh", "-c", f'echo 0 >{group}/cgroup.procs && exec "$@"', "-", *join, "python3", "-c", GUEST], **options)
        assert guest.stdout.readline()
        ports = {"listener": ("-tl", 7000), "bound": ("-ua", 7003),
                 "connection": ("-t", (accepted := server.accept())[1][1]), "datagram": ("-ua", receiver.recvfrom(1)[1][1])}
        found = {name: cgroup_of(kind, f"sport = :{port}") for name, (kind, port) in ports.items()}
        rig.expect(all(it.endswith(group.name) for it in found.values()), f"the guest's sockets were in {found}")
        accepted[0].close()
        for command in guest, first:
            command.communicate(b"\n", timeout=60)
            assert command.returncode == 0
    finally:
        (group / "cgroup.kill").write_text("1")
        while "populated 1" in (group / "cgroup.events").read_text():
            time.sleep(0.01)
        group.rmdir()
