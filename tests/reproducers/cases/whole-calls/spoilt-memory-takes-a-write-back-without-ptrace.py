"""`spoilt-untouched-memory-takes-a-write-back`, under a daemon that can read its callers' memory, but is refused both `perf_event_open` and `ptrace`."""
from spoilt_buffers import spoil_buffers


def run(rig):
    rig.refuse_breakpoints("a", and_ptrace=True)
    spoil_buffers(rig, filler=0, filled=1)
