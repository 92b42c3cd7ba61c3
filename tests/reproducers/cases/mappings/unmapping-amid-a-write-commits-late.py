"""The last unmapping of a closed file commits its stores, though a `write` to that file is half-way through on its mount. The control has no such call."""
from late_mappings import unmap_amid_a_write


def run(rig):
    unmap_amid_a_write(rig, is_written_back=False)
