"""A call that makes or removes a name in a directory which another mount moves is not held up by a rename that is waiting for that directory.

Here that rename is the daemon's own, which raises the inotify events of another mount's.
"""
import ctypes
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

IN_MOVE = 0xc0


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    for path in "0/moved", "spool":
        (a / path).mkdir(parents=True)
    for number in range(20):
        (a / f"spool/{number}").touch()
    libc = ctypes.CDLL(None)
    watches = libc.inotify_init1(0)
    for path in "0/moved", "spool":
        libc.inotify_add_watch(watches, bytes(a / path), IN_MOVE)
    here, moved, spool = (os.open(path, os.O_RDONLY) for path in (a / "0/moved", b / "0/moved", b / "spool"))
    numbers, end = itertools.count(), time.monotonic() + 10

    def make():
        os.close(os.open("new", os.O_CREAT, dir_fd=here))
        os.unlink("new", dir_fd=here)

    def rename():
        for source, target in (spool, moved), (moved, spool):
            for number in range(20):
                os.rename(str(number), str(number), src_dir_fd=source, dst_dir_fd=target)
            os.fsync(spool)

    def move():
        number = next(numbers)
        (b / str(number + 1)).mkdir()
        os.rename(b / f"{number}/moved", b / f"{number + 1}/moved")
        time.sleep(0.02)

    def repeat(work):
        while time.monotonic() < end and not rig.findings:
            began = time.monotonic()
            try:
                work()
            except OSError as error:
                rig.expect(False, f"a {work.__name__} failed: {error.strerror}")
            rig.expect(time.monotonic() - began < 3, f"a {work.__name__} took {time.monotonic() - began:.1f} s")

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(repeat, (make, rename, move)))
