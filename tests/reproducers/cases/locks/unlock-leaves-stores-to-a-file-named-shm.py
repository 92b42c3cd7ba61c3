"""The next holder of a file's lock sees what the last one has stored to a mapping of it, even if its name ends in `-shm`."""
import fcntl
import mmap


def run(rig):
    rig.start(latency="2")
    a, b = rig.mount("a"), rig.mount("b")
    for name, lock in ("one-shm", fcntl.flock), ("two-shm", fcntl.lockf):
        (a / name).write_bytes(b"old")
        with open(a / name, "r+b", 0) as here, open(b / name, "r+b", 0) as there, mmap.mmap(here.fileno(), 0) as pages:
            lock(here, fcntl.LOCK_EX)
            pages[:] = b"new"
            lock(here, fcntl.LOCK_UN)
            lock(there, fcntl.LOCK_EX)
            found = there.read()
            rig.expect(found == b"new", f"the next holder of {name} read {found}")
