"""A program that has a removed file mapped, such as a library that was replaced, gets SIGBUS once its mount has been cut off for over 30 s.

The others reclaim the file by then, and its pages were revoked as the cut began (journal/bugs/stale-pages-after-stall.md).
"""
import mmap
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    pages = mmap.mmap(os.open(b / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    (a / "file").unlink()
    assert pages[:] == b"old"
    if not (child := os.fork()):
        while not (rig.home / "over").exists():
            time.sleep(0.1)
        os._exit(pages[:] != b"old")
    rig.cut("b")
    time.sleep(42)
    rig.heal("b")
    os.stat(b)
    (rig.home / "over").touch()
    status = os.waitpid(child, 0)[1]
    rig.expect(status == 0, f"the program ended with status {status}")
