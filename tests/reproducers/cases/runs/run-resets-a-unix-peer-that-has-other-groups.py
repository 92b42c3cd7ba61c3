"""A run whose root may not set groups relays a Unix peer of its own user, whatever that one's groups."""
import os
import subprocess

SERVER = "import socket, sys; s = socket.socket(1); s.bind(sys.argv[1]); s.listen(); print(flush=True); s.accept()[0].send(b'hello')"
CLIENT = "import socket, sys; s = socket.socket(1); s.connect(sys.argv[1]); print(s.recv(9).decode(), end='')"
USER = ["setpriv", "--reuid=1000", "--regid=1000"]
ROOTS = {
    "with only the capabilities that a run needs": (["setpriv"], ["--bounding-set=-all,+sys_admin,+net_admin,+net_raw,+sys_ptrace"]),
    "under unshare -r": (USER, ["unshare", "-r"]),
}


def run(rig):
    rig.start(latency="2")
    mount, sockets = rig.mount("a"), rig.home / "sockets"
    sockets.mkdir()
    sockets.chmod(0o777)
    groups, env = "--groups=5" if os.environ.get("CONTROL") else "--groups=5,6", {"PATH": os.defpath}
    for number, (name, (user, confinement)) in enumerate(ROOTS.items()):
        path = sockets / str(number)
        server = subprocess.Popen([*user, "--groups=5", *confinement, rig.binary, "run", mount, "--", "python3", "-c", SERVER, path],
                                  stdout=subprocess.PIPE, env=env)
        assert server.stdout.readline()
        client = subprocess.run([*user, groups, "python3", "-c", CLIENT, path], check=False, capture_output=True, timeout=30, env=env)
        rig.expect(client.stdout == b"hello", f"{name}, a client of the same user and group got no answer")
