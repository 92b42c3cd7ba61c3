"""In an outage a run floods its output and forty connections. Its memory stays bounded, its own traffic flows, and afterwards every byte arrives."""
import socket
import subprocess
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONNECTIONS, BLOCKS = 40, 500
MEMORY_MB_MAX = 200
PROGRAM = f"""
import os, socket, sys, threading
def flood(stream):
    with stream:
        for number in range({BLOCKS}):
            stream.write(b"%8d" % number * 8192)
streams = [socket.create_connection(("127.0.0.1", 7000)).makefile("wb") for _ in range({CONNECTIONS})]
print(os.getppid(), flush=True), input()
with open("closed", "w") as file:
    file.write("work")
for stream in *streams, sys.stdout.buffer:
    threading.Thread(target=flood, args=[stream]).start()
own = socket.create_server(("127.0.0.1", 7001))
socket.create_connection(own.getsockname()).send(b"x")
own.accept()[0].recv(1)
os.mkdir("../spoke-to-itself")
"""


def run(rig):
    rig.start()
    server = socket.create_server(("127.0.0.1", 7000))
    flooder = subprocess.Popen([rig.binary, "run", ".", "--", sys.executable, "-c", PROGRAM], cwd=rig.mount("a"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    streams = [server.accept()[0].makefile("rb", 0) for _ in range(CONNECTIONS)] + [flooder.stdout]
    keeper, arrived = int(flooder.stdout.readline()), set()

    def checksum(stream):
        total = 0
        while block := stream.read(1 << 20):
            arrived.add(stream)
            total = zlib.crc32(block, total)
        return total

    rig.control(down=True)
    flooder.stdin.write(b"\n")
    sums = ThreadPoolExecutor(len(streams)).map(checksum, streams)
    time.sleep(8)
    rig.expect(not arrived, "output left during the outage")
    rig.expect((rig.home / "spoke-to-itself").exists(), "traffic within the run was held")
    peak_mb = int(Path(f"/proc/{keeper}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
    rig.expect(peak_mb < MEMORY_MB_MAX, f"the run held {peak_mb} MB")
    rig.control(down=False)
    expected = zlib.crc32(b"".join(b"%8d" % number * 8192 for number in range(BLOCKS)))
    rig.expect(set(sums) == {expected}, "a stream arrived short or out of order")
    rig.expect(flooder.wait() == 0, f"the run exited with {flooder.returncode}")
