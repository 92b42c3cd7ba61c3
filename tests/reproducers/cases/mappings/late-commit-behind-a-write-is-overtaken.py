"""Stores that were written back before a long `write` to their file began are seen by another mount once they are unmapped. The control has no such call."""
from late_mappings import unmap_amid_a_write


def run(rig):
    unmap_amid_a_write(rig, is_written_back=True)
