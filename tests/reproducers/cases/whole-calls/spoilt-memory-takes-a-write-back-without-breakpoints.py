"""`spoilt-untouched-memory-takes-a-write-back`, under a daemon that is refused `perf_event_open`.

Cause: nothing else tells that from the killed calls of `killed-write-is-torn-without-breakpoints` (journal/bugs/spoilt-buffer-takes-a-write-back.md).
"""
from spoilt_buffers import spoil_buffers


def run(rig):
    rig.refuse_breakpoints("a")
    spoil_buffers(rig, filler=0, filled=1)
