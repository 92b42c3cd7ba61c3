"""The last unmapping of a closed file returns before its commit if a `write` to that file is half-way through on its mount. The control has no such call.

Cause: a commit must not tear that call, which may itself be waiting for the pages. A write-back does not say who is waiting for it (journal/changes-that-no-close-follows.md).
"""
from late_mappings import unmap_amid_a_write


def run(rig):
    unmap_amid_a_write(rig, is_written_back=False)
