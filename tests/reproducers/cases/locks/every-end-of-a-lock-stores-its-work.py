"""However an exclusive lock ends, what its mount did under it is stored by then.

A program takes a lock, removes a file, and ends the lock in one of several ways. Its mount is killed at once, and the file must stay away.
"""
import fcntl
import os
import signal
import struct
import time


def lock_open_file(file):
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))


WAYS = {
    "flock-unlock": (lambda file: fcntl.flock(file, fcntl.LOCK_EX), lambda file: fcntl.flock(file, fcntl.LOCK_UN)),
    "flock-downgrade": (lambda file: fcntl.flock(file, fcntl.LOCK_EX), lambda file: fcntl.flock(file, fcntl.LOCK_SH)),
    "flock-close": (lambda file: fcntl.flock(file, fcntl.LOCK_EX), os.close),
    "flock-exit": (lambda file: fcntl.flock(file, fcntl.LOCK_EX), None),
    "fcntl-part": (lambda file: fcntl.lockf(file, fcntl.LOCK_EX), lambda file: fcntl.lockf(file, fcntl.LOCK_UN, 1, 5)),
    "fcntl-downgrade": (lambda file: fcntl.lockf(file, fcntl.LOCK_EX), lambda file: fcntl.lockf(file, fcntl.LOCK_SH)),
    "fcntl-exit": (lambda file: fcntl.lockf(file, fcntl.LOCK_EX), None),
    "open-file-close": (lock_open_file, os.close),
}


def run(rig):
    rig.start(latency="50")
    reader = rig.mount("reader")
    for name, (lock, end) in WAYS.items():
        top = rig.mount(name) / name
        top.mkdir(), (top / "lock").write_text(""), (top / "journal").write_text("undo")
        time.sleep(1)
        child = os.fork()
        if child == 0:
            file = os.open(top / "lock", os.O_RDWR)
            lock(file), os.unlink(top / "journal")
            if end:
                end(file), os.kill(rig.pids[name], signal.SIGKILL)
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
        if not end:
            os.kill(rig.pids[name], signal.SIGKILL)
        rig.expect(os.listdir(reader / name) == ["lock"], f"{name}: the removal was undone after the lock had ended")
