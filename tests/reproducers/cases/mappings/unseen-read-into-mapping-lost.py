"""`direct-read-into-mapping-lost`, for a read that no daemon can inspect. It returns its full count and fsync succeeds, but the mapped file never gets the bytes.

The source's daemon may not trace its callers, and stands for `O_DIRECT` from a disk, another FUSE filesystem, AIO and io_uring.

Kind: lost-data
Cause: the kernel drops a file's pages at each mmap of a direct handle, even those that a read has pinned (journal/bugs/unseen-read-into-mapping-lost.md).
"""
import runpy
from pathlib import Path


def run(rig):
    runpy.run_path(Path(__file__).with_name("direct-read-into-mapping-lost.py"))["run"](rig, rig.without_tracing())
