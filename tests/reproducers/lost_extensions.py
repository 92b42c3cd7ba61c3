"""A server whose worker extends a file without syncing it, and whose other processes rely on that, as PostgreSQL's do."""
import os
import signal
import subprocess
import sys
import time

SERVER = """
import contextlib, os, sys

def forked(work):
    if not (child := os.fork()):
        work()
        os._exit(0)
    return child

def look(*descriptors):
    for access in os.O_RDONLY, os.O_RDONLY | os.O_NONBLOCK, os.O_RDWR:
        with contextlib.suppress(OSError):
            descriptors += os.open("table", access),
    ways = [lambda it: os.lseek(it, 0, os.SEEK_END), lambda it: os.lseek(it, 0, os.SEEK_HOLE), lambda it: len(os.pread(it, 99, 0)),
            lambda it: os.fstat(it).st_size]
    sizes = set()
    for descriptor in descriptors:
        for way in ways:
            try:
                sizes.add(way(descriptor))
            except OSError:
                pass
    # This must not fail, which would pass for a missing file.
    print(sorted(sizes), os.stat("table").st_size, flush=True)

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

    def expect(sizes, by_name, who):
        server.stdin.write(b"\n")
        seen = server.stdout.readline().decode().strip()
        rig.expect(seen == f"{sizes} {by_name}", f"of 14 bytes, 5 were saved, and {who} saw these sizes, and then by name: {seen}")

    assert server.stdout.readline() == b"[14] 14\n"
    lose_writes()
    rig.expect(start_looker(point)() == "EIO", "a new program was shown the file while its writer had it open")
    expect([], 14, "their writer")
    expect([], 14, "a new worker, after the writer's exit,")
    rig.expect(start_looker(point)() == "EIO", "a new program was shown the file after its writer's exit")
    rig.tarn("upgrade", point, check=True)
    expect([], 14, "a new worker, after an upgrade,")
    rig.expect(subprocess.run(["sync", point / "table"], check=False).returncode != 0, "an fsync has succeeded")
    expect([], 14, "a new worker, after an fsync had failed,")
    rejoin(rig)
    rig.expect(start_looker(point)() == "saved", "after the rejoin, a new program does not see the saved bytes")
    size = subprocess.run(["stat", "--format", "%s", point / "table"], check=True, capture_output=True).stdout
    rig.expect(size == b"5\n", f"after the rejoin, a new program saw the size {size}")
    rig.expect(subprocess.run(["sync", point / "table"], check=False).returncode != 0, "no fsync has told of the loss")
    expect([5], 5, "a new worker, after the rejoin,")


def check_lapse(rig):
    def lapse():
        rig.pause("a"), time.sleep(34), rig.resume("a")
        os.listdir(rig.home / "a")

    rig.start(latency="2")
    rig.mount("b")
    check(rig, rig.mount("a", "--rejoin"), lapse)


LOOKER = """
import errno, os, sys
while os.read(0, 1):
    try:
        with open("table", "rb", buffering=0) as table:
            print(table.read(99).decode(), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


def start_looker(point, preamble="", **more):
    """Starts a program, and returns a function that has it read the table and gives its bytes or its error."""
    def look():
        looker.stdin.write(b"\n")
        return looker.stdout.readline().decode().strip()

    looker = subprocess.Popen([sys.executable, "-c", preamble + LOOKER], cwd=point, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, **more)
    return look


def mount_with_table(rig):
    rig.start(latency="2")
    ((point := rig.mount("a", "--restart")) / "table").write_bytes(b"saved")
    return point


def extend(point):
    """Returns the descriptor, whose write is not committed."""
    os.pwrite(descriptor := os.open(point / "table", os.O_RDWR), b" and more", 5)
    return descriptor


def kill_daemon(rig):
    os.kill(rig.pids["a"], signal.SIGKILL)
    while rig.alive("a"):
        time.sleep(0.01)


def rejoin(rig, name="a"):
    """Does the operator's part for a mount that has stopped, once it has a daemon that serves."""
    os.statvfs(rig.home / name)
    rig.tarn("rejoin", rig.home / name, check=True)


def saved_bytes(path):
    """What a new program reads."""
    return subprocess.run(["cat", path], check=True, stdout=subprocess.PIPE).stdout
