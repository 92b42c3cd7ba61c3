"""`direct-read-into-mapping-lost` holds for a read that no daemon can inspect.

The source's daemon may not trace its callers, and stands for `O_DIRECT` from a disk, another FUSE filesystem, AIO and io_uring.
"""
import runpy
from pathlib import Path


def run(rig):
    runpy.run_path(Path(__file__).with_name("direct-read-into-mapping-lost.py"))["run"](rig, rig.without_tracing())
