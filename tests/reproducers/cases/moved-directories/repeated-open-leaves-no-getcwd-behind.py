"""A loop opens one path through a directory that another mount keeps moving back into a watched parent. `getcwd` in it is right after each open.

The calls have the same registers and the same path, and yet none is the second try of the one before.
"""
import ctypes
import os
import time

from watching import CREATE, Watches

AT_FDCWD, SYS_OPENAT = -100, {"x86_64": 257, "aarch64": 56}[os.uname().machine]
libc = ctypes.CDLL(None, use_errno=True)


def run(rig):
    rig.start(latency="2")
    a, b, watches = rig.mount("a"), rig.mount("b"), Watches()
    (a / "away/job").mkdir(parents=True), (a / "watched").mkdir(), (a / "away/job/file").touch()
    assert watches.add(b / "watched", CREATE) > 0
    os.chdir(b / "away/job")
    time.sleep(3)
    path = ctypes.create_string_buffer(bytes(b / "watched/job/file"))
    for number in range(10):
        (a / "away/job").rename(a / "watched/job")
        file = libc.syscall(*map(ctypes.c_long, (SYS_OPENAT, AT_FDCWD, ctypes.addressof(path), os.O_RDONLY, 0, 0, 0)))
        assert file >= 0, os.strerror(ctypes.get_errno())
        for name, link, expected in ("getcwd", "cwd", b / "watched/job"), ("the file's path", f"fd/{file}", b / "watched/job/file"):
            shown = os.readlink(f"/proc/self/{link}")
            rig.expect(shown == str(expected), f"in round {number}, {name} is {shown.removeprefix(str(b))[:60]!r}")
        os.close(file), time.sleep(0.3)
        (a / "watched/job").rename(a / "away/job")
        os.stat(b / "away/job"), time.sleep(0.3)
