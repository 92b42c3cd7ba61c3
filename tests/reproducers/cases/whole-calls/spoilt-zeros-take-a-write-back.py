"""A `write` that returned a short count is kept, though the page that another thread spoilt had been filled with zeros, and its thread and its program then end."""
from spoilt_buffers import spoil_buffers


def run(rig):
    spoil_buffers(rig, filler=0)
