"""A mapping stores a record, some of whose bytes the file has already. Before it is synced, another mount writes the same record's range, without a lock.
The file ends up with a mixture of the two records.

Cause: the kernel does not say which bytes of a page were stored to, so a store that changes nothing cannot be told from none (crates/fuse/src/twins.rs).
Fix: none that keeps other mounts' writes to the rest of a page. The daemon gets the same requests if only the changed bytes are stored, and then the mixture is right.
"""
import mmap
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"m.m.")
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    pages = mmap.mmap(here, 0)
    pages[:] = b"mmmm"
    os.pwrite(there, b"wwww", 0), os.fsync(there)
    pages.flush()
    saved = os.pread(there, 4, 0)
    rig.expect(saved in (b"mmmm", b"wwww"), f"the file has {saved}")
