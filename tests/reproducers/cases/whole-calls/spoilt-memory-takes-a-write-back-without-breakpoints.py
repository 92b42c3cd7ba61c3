"""`spoilt-untouched-memory-takes-a-write-back`, under a daemon that is refused `perf_event_open`."""
from spoilt_buffers import spoil_buffers


def run(rig):
    rig.refuse_breakpoints("a")
    spoil_buffers(rig, filler=0, filled=1)
