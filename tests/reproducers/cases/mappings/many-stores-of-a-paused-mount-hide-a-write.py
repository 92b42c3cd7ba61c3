"""A mapping shows an old byte after another mount's close, if its own daemon is paused with hundreds of pages dirty.

Kind: wrong-answer
Cause: each dirty page holds up one of the sentinel's 512 threads (journal/bugs/many-stores-hide-another-mounts-write.md).
"""
from dirty_mappings import check


def run(rig):
    check(rig, "kill -STOP $0", "kill -CONT $0")
