"""A program is appending to a saved log when Landlock refuses an `open` of it with `O_TRUNC`. The writer's `fsync` and `close` succeed, and the whole log is empty on every mount.

Kind: lost-data
Needs: plain use, with Landlock
Promise: 49, that all else works as on a local disk, and 1.
Cause: the OPEN stages the truncation, and its RELEASE takes that back only if nothing else is staged. From journal/bugs/refused-open-empties-the-file.md.
Fix: commit what is staged before staging an open's truncation, or do without FUSE_ATOMIC_O_TRUNC.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import ctypes
import os
import struct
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


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "log").write_bytes(b"saved\n")
    with open(a / "log", "ab", buffering=0) as log, ThreadPoolExecutor() as pool:
        log.write(b"more\n")
        if not os.environ.get("CONTROL"):
            assert pool.submit(is_refused_in_sandbox, a / "log").result()
        os.fsync(log.fileno())
    found = (b / "log").read_bytes()
    rig.expect(found == b"saved\nmore\n", f"the open was refused, the writer's fsync and close succeeded, and the log holds {found}")
