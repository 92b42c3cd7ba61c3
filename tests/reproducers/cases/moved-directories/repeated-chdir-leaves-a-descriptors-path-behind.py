"""A loop enters a directory that another mount keeps moving back into a watched parent. A descriptor of that directory is left at its old path.

Cause: a `chdir` has no last request that can be told, so the next within 2 s passes for its second try (journal/second-tries.md).
"""
import ctypes
import os
import time

from watching import CREATE, Watches

SYS_CHDIR = {"x86_64": 80, "aarch64": 49}[os.uname().machine]
libc = ctypes.CDLL(None, use_errno=True)


def run(rig):
    rig.start(latency="2")
    a, b, watches = rig.mount("a"), rig.mount("b"), Watches()
    (a / "away/job").mkdir(parents=True), (a / "watched").mkdir()
    assert watches.add(b / "watched", CREATE) > 0
    held = os.open(b / "away/job", os.O_PATH)
    time.sleep(3)
    path = ctypes.create_string_buffer(bytes(b / "watched/job"))
    for number in range(10):
        (a / "away/job").rename(a / "watched/job")
        assert not libc.syscall(*map(ctypes.c_long, (SYS_CHDIR, ctypes.addressof(path), 0, 0, 0, 0, 0))), os.strerror(ctypes.get_errno())
        shown = os.readlink(f"/proc/self/fd/{held}")
        rig.expect(shown == str(b / "watched/job"), f"in round {number}, its path is {shown.removeprefix(str(b))[:60]!r}")
        os.chdir("/"), time.sleep(0.3)
        (a / "watched/job").rename(a / "away/job")
        os.stat(b / "away/job"), time.sleep(0.3)
