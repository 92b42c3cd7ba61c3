"""Thousands of short-lived UDP clients in an outage do not use up the descriptors of a keeper that has only 1,024."""
import os
import subprocess
import time

PROGRAM = """
from socket import *
server = socket(type=SOCK_DGRAM)
server.bind(("127.0.0.1", 0)), open("first", "w").close(), print(flush=True), input()
with open("file", "w") as file:
    file.write("x")
for _ in range(3000):
    with socket(type=SOCK_DGRAM) as client:
        client.sendto(b"x", server.getsockname()), server.recv(1)
"""


def run(rig):
    rig.start(latency="2")
    mount = rig.mount("a")
    words = ["prlimit", "--nofile=1024", rig.binary, "run", mount, "--", "python3", "-c", PROGRAM]
    member = subprocess.Popen(words, cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, bufsize=1)
    assert member.stdout.readline()
    rig.control(down=not os.environ.get("CONTROL")), member.stdin.write("\n"), time.sleep(2), rig.control(down=False)
    errors = member.communicate()[1].splitlines()
    rig.expect(not member.returncode, f"the member failed: {errors[-1:]}")
