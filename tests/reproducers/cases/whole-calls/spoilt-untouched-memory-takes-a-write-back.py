"""A `write` that returned a short count is kept, though another thread spoilt a page of its buffer that had never been stored to, and its thread and its program then end."""
from spoilt_buffers import spoil_buffers


def run(rig):
    spoil_buffers(rig, filler=0, filled=1)
