"""A `write` that returned a short count is kept when its program calls `exec`, even if the daemon could not look at its buffer.

The buffers of one user's programs are mapped from a mount that stalls just where a piece would begin, and then dies. They are more than that user's share of the threads
that look, and each writer is a second thread, which has ended by the time of the `exec`.
"""
from failed_buffers import fail_buffers, threaded_writer


def run(rig):
    fail_buffers(rig, threaded_writer(microseconds=10_000), programs=18)
