"""A server whose worker extends a file without syncing it, and whose other processes rely on that, as PostgreSQL's do."""
import subprocess
import sys

SERVER = """
import os, sys

def forked(work):
    if not (child := os.fork()):
        work()
        os._exit(0)
    return child

def look(*descriptors):
    descriptors += os.open("table", os.O_RDONLY),
    ways = [lambda it: os.lseek(it, 0, os.SEEK_END), lambda it: os.lseek(it, 0, os.SEEK_HOLE), lambda it: len(os.pread(it, 99, 0)),
            lambda it: os.fstat(it).st_size, lambda it: os.stat("table").st_size]
    sizes = set()
    for descriptor in descriptors:
        for way in ways:
            try:
                sizes.add(way(descriptor))
            except OSError:
                pass
    print(sorted(sizes), flush=True)

def work():
    own = os.open("table", os.O_RDWR)
    os.pwrite(own, b" and more", 5)
    for _ in range(2):
        look(own)
        os.read(0, 1)

idle = os.open("table", os.O_RDWR)
os.waitpid(forked(work), 0)
while True:
    os.waitpid(forked(lambda: look(idle)), 0)
    os.read(0, 1)
"""


def check(rig, point, lose_writes):
    (point / "table").write_bytes(b"saved")
    server = subprocess.Popen([sys.executable, "-c", SERVER], cwd=point, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def expect(sizes, who):
        server.stdin.write(b"\n")
        seen = server.stdout.readline().decode().strip()
        rig.expect(seen == str(sizes), f"of 14 bytes, 5 were saved, and {who} saw the sizes {seen}")

    assert server.stdout.readline() == b"[14]\n"
    lose_writes()
    rig.expect((point / "table").read_bytes() == b"saved", "another program does not see the saved bytes")
    expect([], "their writer")
    expect([], "a new worker, after the writer's exit,")
    rig.tarn("upgrade", point, check=True)
    expect([], "a new worker, after an upgrade,")
    rig.expect(subprocess.run(["sync", point / "table"], check=False).returncode != 0, "no fsync has told of the loss")
    expect([5], "a new worker, after an fsync had failed,")
