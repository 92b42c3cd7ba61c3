"""A store that is written back in an outage is saved, though another mount has since stored to other bytes of its page, and so committed all of it."""
import mmap

from outage_stores import store_beside


def store(file, data, offset):
    with mmap.mmap(file, 0) as pages:
        pages[offset : offset + len(data)] = data


def run(rig):
    store_beside(rig, store)
