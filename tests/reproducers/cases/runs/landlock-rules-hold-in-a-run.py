"""In a run, Landlock forbids and allows the ports and sockets that it does outside, for a sandbox's orphans too, and for nobody else."""
import os
import socket
import subprocess

PROGRAM = """
import ctypes, errno, os, signal, struct, sys, time
from socket import *
libc, (allowed, agent) = ctypes.CDLL(None), (int(sys.argv[1]), sys.argv[2])
version = libc.syscall(444, 0, 0, 1)
BIND, RESOLVE_UNIX, NO_NEW_PRIVS = 1 | 4 * (version >= 10), 65536 * (version >= 9), 38

def confine(paths, *ports):
    rules = libc.syscall(444, struct.pack("2Q", paths, BIND), 16, 0)
    assert not any(libc.syscall(445, rules, 2, struct.pack("2Q", BIND, port), 0) for port in ports)
    assert libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == 0 and libc.syscall(446, rules, 0) == 0

def outcome(call, address):
    try:
        return call(address)
    except OSError as error:
        return errno.errorcode[error.errno]

def try_all(who):
    for family, host in (AF_INET, "127.0.0.1"), (AF_INET6, "::"):
        for kind in SOCK_STREAM, SOCK_DGRAM:
            for port in [allowed, allowed + 1, 0] * 5:
                socket().connect_ex(("127.0.0.1", allowed))
                with socket(family, kind) as first, socket(family, kind) as second:
                    print(who, host, kind, port and port - allowed + 1, *(outcome(it.bind, (host, port)) for it in (first, second, first)))
        with socket(family, SOCK_DGRAM) as sender, socket(family, SOCK_DGRAM) as dialler:
            print(who, "unbound", *(outcome(it, (host, 9)) for it in (dialler.connect, lambda to: sender.sendto(b"x", to))))
    print(who, "agent", outcome(socket(AF_UNIX).connect, agent))

def serve():
    for port in 0, allowed:
        with socket(type=SOCK_DGRAM) as server:
            server.bind(("127.0.0.1", port)), print("serving", SOCK_DGRAM, server.getsockname()[1])
            server.sendto(*server.recvfrom(9))
        with create_server(("127.0.0.1", port)) as server:
            print("serving", SOCK_STREAM, server.getsockname()[1])
            with server.accept()[0] as client:
                client.send(client.recv(9))

ended, living = os.pipe()
if not os.fork():
    confine(0, 0, allowed), try_all("sandbox"), confine(RESOLVE_UNIX, 0, allowed)
    if not os.fork():
        time.sleep(0.1), try_all("orphan")
        if not os.fork():
            confine(0), try_all("inner"), os._exit(0)
        os.wait(), serve(), print("served")
    os._exit(0)
os.close(living), os.read(ended, 1)
allowed += 2
libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0), try_all("parent")
"""


def run(rig):
    rig.start(latency="2")
    mount, agent = rig.mount("a"), socket.socket(socket.AF_UNIX)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/mnt"], check=True)
    agent.bind("/mnt/agent"), agent.listen(99), os.chmod("/mnt/agent", 0o777)

    def answers(port, *launcher):
        words = [*launcher, "setpriv", "--reuid=1000", "python3", "-uc", PROGRAM, str(port), "/mnt/agent"]
        for line in subprocess.Popen(words, cwd="/", env={"PATH": os.defpath}, stdout=subprocess.PIPE, text=True).stdout:
            match line.split():
                case "serving", kind, served:
                    with socket.socket(type=int(kind)) as client:
                        client.settimeout(30), client.connect(("127.0.0.1", int(served))), client.send(b"x")
                        yield str(client.recv(9))
                case _:
                    yield line.strip()

    outside = list(answers(7000))
    assert "served" in outside and outside[-1] == "parent agent None"
    inside = list(answers(7010, "setpriv", "--bounding-set=-sys_resource", rig.binary, "run", mount, "--"))
    rig.expect(inside == outside, f"only the run gave {sorted(set(inside) - set(outside))}, in {len(inside)} answers of {len(outside)}")
