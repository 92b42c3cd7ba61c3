"""If stores through a mapping do not fit the quota, the close of any O_RDWR descriptor on that mount fails, even of one that has only read.

Cause: the kernel tells the daemon of no `mmap`, and writes pages back through any mapped handle, so this one cannot be told from the writer's.
"""
import os

from refused_pages import read_beside_refused_pages


def run(rig):
    read_beside_refused_pages(rig, os.O_RDWR)
