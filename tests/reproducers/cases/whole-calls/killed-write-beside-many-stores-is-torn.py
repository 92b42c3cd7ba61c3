"""A killed program's `write` leaves no bytes, even if 2 MiB of a mapping's stores to the same part of the file were written back during that call.
"""
from killed_writes import MIB, kill_write_beside_stores


def run(rig):
    kill_write_beside_stores(rig, {2 * MIB: b"S" * 2 * MIB})
