"""A write, an `fsync` or a close that comes just after a refused `open` with `O_TRUNC` does not commit that truncation."""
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
    for number in range(300):
        name, expected = f"log-{number}", b"saved\nmore\n"
        (a / name).write_bytes(b"saved\n")
        with ThreadPoolExecutor() as pool, open(a / name, "ab", buffering=0) as log:
            log.write(b"more\n")
            assert pool.submit(is_refused_in_sandbox, a / name).result()
            if number % 3 == 0:
                os.fsync(log.fileno())
            elif number % 3 == 1:
                log.write(b"last\n")
                expected += b"last\n"
        found = (b / name).read_bytes()
        rig.expect(found == expected, f"{name} holds {found}")
