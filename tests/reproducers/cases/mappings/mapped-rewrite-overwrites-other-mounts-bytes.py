"""A file is emptied, extended and stored to through a mapping. Before that is committed, another mount writes and syncs a byte elsewhere in the page. The commit keeps it."""
import mmap
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"....")
    there, here = os.open(b / "file", os.O_RDWR), os.open(a / "file", os.O_RDWR | os.O_TRUNC)
    os.ftruncate(here, 4)
    pages = mmap.mmap(here, 0)
    pages[0] = ord("m")
    os.pread(here, 4, 0)  # This has the page written back.
    os.pwrite(there, b"w", 2), os.fsync(there)
    pages.flush()
    found = os.pread(there, 4, 0)
    rig.expect(found == b"m\0w\0", f"the file has {found}")
