"""A connection in WAL mode hands its log over as it leaves, even if another mount has renamed the database meanwhile.

The calls are SQLite's, up to the moment at which the next mount may begin.
"""
import fcntl
import os

FIRST_SHARED_BYTE, PRESENCE_BYTE = 0x40000002, 128


def run(rig):
    rig.start(latency="5")
    here, there = rig.mount("here"), rig.mount("there")
    create = lambda name: os.open(here / name, os.O_RDWR | os.O_CREAT)
    fcntl.lockf(create("old"), fcntl.LOCK_SH, 510, FIRST_SHARED_BYTE)
    log, shared = create("old-wal"), create("old-shm")
    fcntl.lockf(shared, fcntl.LOCK_SH, 1, PRESENCE_BYTE)
    os.pwrite(log, b"a commit", 0)
    for suffix in "-shm", "-wal", "":
        (there / f"old{suffix}").rename(there / f"new{suffix}")
    os.close(shared)
    found = (there / "new-wal").read_bytes()
    rig.expect(found == b"a commit", f"the next mount finds {found} in the log")
