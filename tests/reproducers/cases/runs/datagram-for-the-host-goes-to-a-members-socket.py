"""A member's datagram for a server on an ephemeral port of the host must not go to a client in the run that has been given the same port."""
import os
import select
import socket
import subprocess

MEMBER = """
import socket, sys, time
sink, *servers = [("127.0.0.1", int(port)) for port in sys.argv[1:]]
clients = [socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) for _ in range(900)]
for client in clients:
    client.sendto(b"other", sink)
for server in servers:
    clients[0].sendto(b"question", server)
    time.sleep(0.002)
time.sleep(1)
for client in clients:
    try:
        print(client.recv(99).decode())
    except BlockingIOError:
        pass
"""


def run(rig):
    rig.start(latency="5")
    launcher = [] if os.environ.get("CONTROL") else [rig.binary, "run", rig.mount("a"), "--"]
    servers, poller = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(500)], select.poll()
    for server in servers:
        server.bind(("127.0.0.1", 0))
        poller.register(server, select.POLLIN)
    ports = [str(server.getsockname()[1]) for server in servers]
    astray = subprocess.run([*launcher, "python3", "-c", MEMBER, *ports], check=True, stdout=subprocess.PIPE, timeout=60).stdout.split()
    rig.expect(not astray, f"{len(astray)} datagrams went to clients in the run, and {len(servers) - len(poller.poll(0))} servers got none")
