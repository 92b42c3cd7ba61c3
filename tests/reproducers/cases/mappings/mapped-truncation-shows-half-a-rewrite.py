"""A file is shortened, extended and stored to through a mapping. Another mount rewrites it. Until the commit, a `read` shows what that commit will store."""
import mmap
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"........")
    here = os.open(a / "file", os.O_RDWR)
    os.ftruncate(here, 4), os.ftruncate(here, 8)
    pages = mmap.mmap(here, 0)
    pages[0] = ord("m")
    os.pread(here, 8, 0)  # This has the page written back.
    (b / "file").write_bytes(b"BBBBBB")
    shown = os.pread(here, 8, 0)
    pages.flush()
    stored = (b / "file").read_bytes()
    rig.expect(shown == stored, f"a read showed {shown}, and the commit stored {stored}")
