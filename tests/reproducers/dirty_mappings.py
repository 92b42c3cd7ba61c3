"""A mount has tens of thousands of dirty pages of a file, and another changes a byte in one of the last and closes it."""
import mmap
import os
import subprocess
import threading
import time

SIZE = 200 << 20
# The close may wait for the mapping's mount, whose fault then ends after this many seconds.
STALL = 20
CUT = "nft 'table ip cut { chain i { type filter hook input priority 0; iifname eth0 drop; }; }'"


def check(rig, fault, recovery, delay=0, mounts="ba"):
    """`fault` and `recovery` are commands, which have the pid of the mapping's daemon in $0. The first of `mounts` is the steward."""
    rig.start(latency="2")
    points = {name: rig.mount(name) for name in mounts}
    # It is started first, since closing its copy of the descriptor would write the pages back.
    shell = subprocess.Popen([*rig.host("a"), "sh", "-c", f"read _; {fault}; echo; read _; sleep 0.3; {recovery}", str(rig.pids["a"])],
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    file = os.open(points["a"] / "file", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, SIZE)
    os.fsync(file)
    pages, place = mmap.mmap(file, 0), SIZE - 4097
    pages[::4096] = b"y" * (SIZE // 4096)
    shell.stdin.write(b"\n")
    shell.stdout.readline()
    (timer := threading.Timer(STALL, shell.stdin.write, [b"\n"])).start()
    if delay:
        os.listdir(points["b"]), os.stat(points["b"] / "file"), time.sleep(delay)
    with open(points["b"] / "file", "r+b") as there:
        os.pwrite(there.fileno(), b"x", place)
    if timer.is_alive():
        timer.cancel(), shell.stdin.write(b"\n")
    rig.expect(pages[place] == ord("x"), "the mapping has the old byte")
