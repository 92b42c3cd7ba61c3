"""A store that is written back in an outage is lost, with `EIO` from `msync`, if another mount has since stored to other bytes of its page.

Cause: the other mount's stores are committed as whole pages, and so conflict (journal/stores-in-an-outage.md).
"""
import mmap

from outage_stores import store_beside


def store(file, data, offset):
    with mmap.mmap(file, 0) as pages:
        pages[offset : offset + len(data)] = data


def run(rig):
    store_beside(rig, store)
