"""Two opens with `O_TRUNC` that Landlock refuses at the same time leave the file's bytes alone."""
import contextlib
import ctypes
import multiprocessing
import os
import struct
import time

CREATE_RULESET, RESTRICT_SELF, TRUNCATE, NO_NEW_PRIVILEGES = 444, 446, 1 << 14, 38
NAMES = [f"notes-{number}" for number in range(20)]


def try_in_sandbox(top, together):
    libc = ctypes.CDLL(None)
    os.setgid(1000), os.setuid(1000), libc.prctl(NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    assert libc.syscall(RESTRICT_SELF, libc.syscall(CREATE_RULESET, struct.pack("Q", TRUNCATE), ctypes.c_size_t(8), 0), 0) == 0
    for name in NAMES:
        together.wait(20)
        with contextlib.suppress(PermissionError):
            os.open(top / name, os.O_WRONLY | os.O_TRUNC)
            raise AssertionError("the open was allowed")


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    for name in NAMES:
        (a / name).write_text("saved")
        os.chown(a / name, 1000, 1000)
    count = 1 if os.environ.get("CONTROL") else 2
    together = multiprocessing.Barrier(count)
    programs = [multiprocessing.Process(target=try_in_sandbox, args=(b, together)) for _ in range(count)]
    for program in programs:
        program.start()
    for program in programs:
        program.join()
        assert program.exitcode == 0
    time.sleep(1)
    emptied = sum((a / name).read_text() != "saved" for name in NAMES)
    rig.expect(not emptied, f"every open was refused, and {emptied} of {len(NAMES)} files are empty")
