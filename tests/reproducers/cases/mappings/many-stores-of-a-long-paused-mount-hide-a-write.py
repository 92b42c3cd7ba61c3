"""A mapping shows an old byte after another mount's close, if its own daemon is paused for over 30 s with hundreds of pages dirty.

Kind: wrong-answer
Cause: each dirty page holds up one of the sentinel's 512 threads, and the close waits only until that mount is dropped (journal/stalled-mappers.md).
"""
from dirty_mappings import check


def run(rig):
    check(rig, "kill -STOP $0", "kill -CONT $0", stall=60)
