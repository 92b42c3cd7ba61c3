"""A UDP server in a run answers a local client whose port a connected socket in the run has too."""
import os
import select
import socket
import subprocess
import sys

COUNT = 700
FORWARDER = f"""
import socket
server, *upstream = [socket.socket(type=socket.SOCK_DGRAM) for _ in range({COUNT})]
server.bind(("127.0.0.1", 7000))
for each in upstream:
    each.connect(("127.0.0.1", 7001))
    each.send(b"?")
print()
while True:
    server.sendto(*server.recvfrom(9))
"""


def run(rig):
    rig.start()
    mount = rig.mount("a")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]
    upstream, *clients = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(COUNT + 1)]
    upstream.bind(("127.0.0.1", 7001))
    for client in clients:
        client.connect(("127.0.0.1", 7000))
    forwarder = subprocess.Popen([*in_run, sys.executable, "-uc", FORWARDER], env=rig.env, stdout=subprocess.PIPE)
    forwarder.stdout.readline()

    def is_answered(client):
        return client.send(b"?") and select.select([client], [], [], 0.1)[0]

    for _ in range(3):
        clients = [client for client in clients if not is_answered(client)]
    rig.expect(not clients, f"{len(clients)} of {COUNT} clients had no answer in three tries")
