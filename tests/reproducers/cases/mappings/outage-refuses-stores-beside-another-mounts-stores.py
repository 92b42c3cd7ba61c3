"""A store that is written back in an outage is saved, though another mount has since stored to other bytes of its page, and so committed all of it."""
import mmap
import os

from outage_stores import store_beside


def store(file, data, offset):
    pages = mmap.mmap(file, 0)
    pages[offset : offset + len(data)] = data
    os.pread(file, 1, offset)  # This has the page written back.
    return pages


def run(rig):
    store_beside(rig, store)
