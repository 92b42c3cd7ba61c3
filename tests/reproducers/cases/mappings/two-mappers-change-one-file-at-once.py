"""Two mounts each store to a mapping of one file, and write or resize it, at the same moment. Each has the other commit its stores first, and neither fails or loses a byte."""
import os
import subprocess
import sys

ROUNDS = 6
WORKER = """
import mmap, os, sys
me, file = int(sys.argv[1]), os.open("file", os.O_RDWR)
synchronous, pages = os.open("file", os.O_WRONLY | os.O_DSYNC), mmap.mmap(file, 0)
for round in map(int, sys.stdin):
    pages[4096 * me + round] = ord("s")
    print(flush=True), input()
    if round % 3 == 2:
        os.ftruncate(file, 8192)
    os.pwrite(synchronous if round % 3 == 1 else file, b"w", 4096 * me + 100 + round)
    os.fsync(file), print(flush=True)
"""


def run(rig):
    rig.start(latency="5")
    mounts = rig.mount("a"), rig.mount("b")
    (mounts[0] / "file").write_bytes(bytes(8192))
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    workers = [subprocess.Popen([sys.executable, "-c", WORKER, str(me)], cwd=mount, **options) for me, mount in enumerate(mounts)]
    for line in (line for round in range(ROUNDS) for line in (b"%d\n" % round, b"\n")):
        for worker in workers:
            os.write(worker.stdin.fileno(), line)
        assert all(worker.stdout.readline() for worker in workers)
    found = (mounts[0] / "file").read_bytes()
    page = ((b"s" * ROUNDS).ljust(100, b"\0") + b"w" * ROUNDS).ljust(4096, b"\0")
    rig.expect(found == 2 * page, f"the file has {found.count(b's')} stores and {found.count(b'w')} writes, of {2 * ROUNDS} each")
