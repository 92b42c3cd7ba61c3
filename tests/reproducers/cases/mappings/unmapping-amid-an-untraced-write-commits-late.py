"""The last unmapping of a closed file commits its stores beside a `write` that is half-way through, even if the daemon cannot inspect that call."""
from late_mappings import unmap_amid_a_write


def run(rig):
    unmap_amid_a_write(rig, is_written_back=False, prefix=rig.without_tracing())
