"""A daemon that has begun to refuse writes after SIGTERM refuses `fallocate` and `O_TRUNC` too, and commits what was written before."""
import ctypes
import errno
import os
import signal
import threading
import time

from rig import may_fail

MIB = 1 << 20
KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 1, 2, 16


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    names = "probe", "busy", "punched", "emptied"
    for name in names:
        (a / name).write_bytes(b"old")
    page = rig.stalled_page()
    probe, busy, punched, emptied = (os.open(a / name, os.O_WRONLY) for name in names)
    os.write(punched, b"new"), os.write(emptied, b"new")
    # The daemon waits for this call before its last commit.
    writer = threading.Thread(target=may_fail(os.writev, errno.EFAULT), args=(busy, [b"n" * 2 * MIB, page]))
    writer.start()
    while os.fstat(busy).st_size < MIB:
        time.sleep(0.01)
    os.kill(rig.pids["a"], signal.SIGTERM)
    libc, long = ctypes.CDLL(None, use_errno=True), ctypes.c_long
    while libc.pwrite(probe, b"x", 1, long(0)) == 1:
        time.sleep(0.01)

    for mode in 0, PUNCH_HOLE | KEEP_SIZE, ZERO_RANGE:
        outcome = libc.fallocate(punched, mode, long(0), long(10))
        rig.expect(outcome == -1 and ctypes.get_errno() == errno.ENOTCONN, f"fallocate with mode {mode} was not refused")
    rig.expect(libc.open(f"/proc/self/fd/{emptied}".encode(), os.O_WRONLY | os.O_TRUNC) == -1, "O_TRUNC was not refused")
    assert os.fstat(probe).st_size == 3, "the daemon still answers"

    rig.kill("stalled")
    writer.join()
    while rig.alive("a"):
        time.sleep(0.1)
    for name in "punched", "emptied":
        found = (b / name).read_bytes()
        rig.expect(found == b"new", f"the file that was to be {name} has {found}")
