"""With OpenSSH's connection sharing on, a master on the other side of a run's gate must not make `ssh` fail.

A client passes its descriptors to the master, which no relay carries, and gives up if it cannot. But it makes a connection of its own
if the master does not greet it. This case plays both ends, so it needs no sshd. Commands that join one run share their master.
"""
import subprocess

HELLO = "bytes([0, 0, 0, 8, 0, 0, 0, 1, 0, 0, 0, 4])"
MASTER = f"""
import contextlib, os, socket, sys
listener = socket.create_server(sys.argv[1], family=socket.AF_UNIX)
print(flush=True)
while True:
    with listener.accept()[0] as client, contextlib.suppress(OSError):
        client.send({HELLO}), client.recv(12)
        for fd in socket.recv_fds(client, 1, 1)[1]:
            os.write(fd, b"shared"), os.close(fd)
"""
CLIENT = f"""
import os, socket, sys
master = socket.socket(socket.AF_UNIX)
master.connect(sys.argv[1])
try:
    master.send({HELLO})
    assert master.recv(12) == {HELLO}
except (OSError, AssertionError):
    sys.exit(print("its own"))
replies, theirs = os.pipe()
socket.send_fds(master, [b"x"], [theirs])
os.close(theirs)
print(os.read(replies, 6).decode())
"""


def run(rig):
    rig.start(latency="5")
    in_a_run = [rig.binary, "run", rig.mount("a")]
    places = {"in a run": [*in_a_run, "--"], "joined": [*in_a_run, "--join", "--"], "outside": []}
    for number, (master_is, client_is, expected) in enumerate([
        ("in a run", "in a run", "its own"), ("in a run", "outside", "its own"), ("outside", "in a run", "its own"),
        ("joined", "joined", "shared"), ("outside", "outside", "shared"),
    ]):
        path = rig.home / f"socket{number}"
        master = subprocess.Popen([*places[master_is], "python3", "-c", MASTER, path], stdout=subprocess.PIPE)
        assert master.stdout.readline()
        got = subprocess.run([*places[client_is], "python3", "-c", CLIENT, path], stdout=subprocess.PIPE, text=True, timeout=60, check=False).stdout.strip()
        rig.expect(got == expected, f"a client {client_is}, of a master {master_is}, got {got!r} for its connection")
        master.terminate()
