"""If stores through a mapping do not fit the quota, no read or close of a read-only descriptor fails for that, and the writer's close does.

The kernel hands an error of write-back to whoever next reads or closes the file, so the daemon must keep it to itself.
"""
import os

from refused_pages import read_beside_refused_pages


def run(rig):
    read_beside_refused_pages(rig, os.O_RDONLY)
