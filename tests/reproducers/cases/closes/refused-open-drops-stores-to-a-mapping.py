"""A mapping keeps its stores when Landlock refuses an `open` of its file with `O_TRUNC`."""
import ctypes
import mmap
import os
import struct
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


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    with open(a / "file", "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as pages, ThreadPoolExecutor() as pool:
        pages[:] = b"new"
        if not os.environ.get("CONTROL"):
            assert pool.submit(is_refused_in_sandbox, a / "file").result()
        time.sleep(0.1)
        pages.flush(), os.fsync(file.fileno())
    found = (b / "file").read_bytes()
    rig.expect(found == b"new", f"the open was refused, the msync and fsync succeeded, and the file holds {found}")
