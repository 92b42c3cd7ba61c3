"""While one user keeps hundreds of `write` calls stalled half-way, another user's close in the middle of their own `write` still returns.

The daemon has a thread wait for the lock of each such file, and one user must not take all of those. The calls stall because their
buffers end in a mapping of a mount that is paused, which stands for a filesystem of the user's own.
"""
from stalled_writers import close_beside_stalled_writers

WRITERS = 600


def run(rig):
    close_beside_stalled_writers(rig, [1000], WRITERS)
