"""A `write` that returned a short count is kept, if its buffer went bad during the call and its program then calls `exec`.

The buffer is mapped from a mount that stalls just where a piece would begin, for longer than the daemon waits for a look at it, and then dies.
"""
from failed_buffers import fail_buffers, threaded_writer


def run(rig):
    fail_buffers(rig, threaded_writer(microseconds=2_000_000), programs=1)
