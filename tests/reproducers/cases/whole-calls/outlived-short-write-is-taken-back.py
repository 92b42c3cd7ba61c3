"""A `write` that returned a short count is kept if its program lives on for a while, even if the page that another thread spoilt had never been written."""
from spoilt_buffers import spoil_buffers


def run(rig):
    spoil_buffers(rig, filler=ord("n"), filled=1 << 20, afterlife_us=1_000_000, rounds=40)
