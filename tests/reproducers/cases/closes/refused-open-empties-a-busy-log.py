"""A program appends a line to a saved log every millisecond. Landlock refuses another `open` of it with `O_TRUNC`. The saved lines are gone on every mount, and no call of the writer fails.

Kind: lost-data
Needs: plain use, with Landlock
Promise: 49, that all else works as on a local disk, and 1.
Cause: read, not traced. A write is staged between the OPEN and its RELEASE, so `take_back_emptying` (fs/src/commit.rs) leaves the truncation.
Fix: do without FUSE_ATOMIC_O_TRUNC, or keep other handles' writes apart until the open is known to have succeeded.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import ctypes
import os
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

CREATE_RULESET, RESTRICT_SELF, TRUNCATE = 444, 446, 1 << 14


def is_refused_in_sandbox(path):
    """Confines the calling thread alone."""
    libc = ctypes.CDLL(None)
    rules = libc.syscall(CREATE_RULESET, struct.pack("Q", TRUNCATE), ctypes.c_size_t(8), 0)
    assert libc.syscall(RESTRICT_SELF, rules, 0) == 0
    try:
        os.open(path, os.O_WRONLY | os.O_TRUNC)
    except PermissionError:
        return True
    return False


def append(path, stop):
    with open(path, "ab", buffering=0) as log:
        while not stop.wait(0.001):
            log.write(b"more\n")
        os.fsync(log.fileno())


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    emptied = 0
    for name in map(str, range(30)):
        (a / name).write_bytes(b"saved\n")
        stop = threading.Event()
        with ThreadPoolExecutor() as pool:
            writer = pool.submit(append, a / name, stop)
            time.sleep(0.02)
            is_refused = os.environ.get("CONTROL") or pool.submit(is_refused_in_sandbox, a / name).result()
            time.sleep(0.02)
            stop.set(), writer.result()
        assert is_refused
        emptied += not (b / name).read_bytes().startswith(b"saved\n")
    rig.expect(not emptied, f"every open was refused, and {emptied} of 30 logs have lost their saved line")
