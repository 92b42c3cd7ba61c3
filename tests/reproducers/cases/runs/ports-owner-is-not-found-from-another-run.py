"""`ss -ltnp` names the server that has a port, if it joins that server's run. So it does for an ordinary user, and once the first command has ended."""
import os
import socket
import subprocess

SERVER = "import os, socket, sys; s = socket.create_server(('127.0.0.1', int(sys.argv[1]))); print(os.getpid(), flush=True); sys.stdin.read()"
OPTIONS = {"text": True, "cwd": "/", "env": {"PATH": os.defpath}}


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")

    def serve(prefix, port):
        server = subprocess.Popen([*prefix, "python3", "-c", SERVER, str(port)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, **OPTIONS)
        pid = server.stdout.readline().strip()
        socket.create_connection(("127.0.0.1", port)).close()
        return server, f"pid={pid},"

    def stop(server, port):
        server.communicate(timeout=60)
        assert server.returncode == 0
        with socket.socket() as client:
            rig.expect(client.connect_ex(("127.0.0.1", port)) != 0, f"port {port} was open after its command's status")

    def listeners(prefix):
        return subprocess.run([*prefix, "ss", "-Hltnp"], stdout=subprocess.PIPE, timeout=60, check=True, **OPTIONS).stdout

    def as_user(user):
        return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]

    join = [rig.binary, "run", a, "--join"]
    for case, prefix in {"root": [*join, "--"], "--user": [*join, "--user", "4242:4242", "--"], "a user": [*as_user(4242), *join, "--"]}.items():
        first, first_pid = serve(prefix, 3000)
        second, second_pid = serve(prefix, 3001)
        found = listeners(prefix)
        rig.expect(first_pid in found and second_pid in found, f"for {case}, `ss` shows {found!r}")
        for stranger in [*as_user(4343), *join, "--"], [rig.binary, "run", a, "--"]:
            rig.expect(not listeners(stranger), f"{stranger} has joined the run of {case}")
        first.stdin.close()
        assert first.wait(60) == 0
        rig.expect(second_pid in listeners(prefix), f"for {case}, the run did not outlive its first command")
        third, _ = serve(prefix, 3002)
        stop(third, 3002), stop(second, 3001)
