"""`spoilt-untouched-memory-takes-a-write-back`, under a daemon that can read its callers' memory, but is refused both `perf_event_open` and `ptrace`.

Cause: nothing else tells that from the killed calls of `killed-write-is-torn-without-ptrace` (journal/bugs/spoilt-buffer-takes-a-write-back.md).
"""
from spoilt_buffers import spoil_buffers


def run(rig):
    rig.refuse_breakpoints("a", and_ptrace=True)
    spoil_buffers(rig, filler=0, filled=1)
