"""A `write` that returned a short count is taken back, if another thread spoilt a page of its buffer that had never been written, and its program then ends at once.

Cause: nothing tells that from the killed calls of `write-ended-by-exec-is-torn` (journal/bugs/spoilt-buffer-takes-a-write-back.md).
"""
from spoilt_buffers import spoil_buffers


def run(rig):
    spoil_buffers(rig, filler=ord("n"), touched=1 << 20)
