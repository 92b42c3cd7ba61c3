"""A `write` that returned a short count is taken back, if another thread spoilt a page of its buffer that had never been stored to, and its thread and its program then end.

Cause: nothing tells that from the killed calls of `write-ended-by-exec-is-torn` (journal/bugs/spoilt-buffer-takes-a-write-back.md).
"""
from spoilt_buffers import spoil_buffers


def run(rig):
    spoil_buffers(rig, filler=0, filled=1)
