"""A `write` that returned a short count is kept, though another thread spoilt its buffer just after the daemon had looked at it, and its thread and its program then end."""
from spoilt_buffers import spoil_buffers


def run(rig):
    spoil_buffers(rig, filler=ord("n"))
