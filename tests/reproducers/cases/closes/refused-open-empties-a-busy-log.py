"""A log that is being appended to keeps its saved lines when Landlock refuses an `open` of it with `O_TRUNC`."""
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
