"""Giving up a shared lock commits the stores to a mapping, though the file was opened and first read just as SQLite does a database."""
import fcntl
import mmap
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for lock in fcntl.flock, fcntl.lockf:
        (a / lock.__name__).write_bytes(b"old".ljust(4096))
        file = os.open(a / lock.__name__, os.O_RDWR | os.O_NOFOLLOW)
        os.read(file, 100)
        pages = mmap.mmap(file, 0)
        lock(file, fcntl.LOCK_SH)
        pages[:3] = b"new"
        lock(file, fcntl.LOCK_UN)
        rig.expect((b / lock.__name__).read_bytes()[:3] == b"new", f"another mount read the old bytes after {lock.__name__} had unlocked")
        pages.close(), os.close(file)
