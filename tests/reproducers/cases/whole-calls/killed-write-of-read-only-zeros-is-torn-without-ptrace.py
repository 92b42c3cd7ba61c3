"""Under a daemon that is refused both `perf_event_open` and `ptrace`, a killed write of untouched, read-only memory can be torn.

Kind: broken-promise
Cause: it sends the requests of `spoilt-memory-takes-a-write-back-without-ptrace`, whose call must be kept (journal/bugs/spoilt-buffer-takes-a-write-back.md).
"""
import runpy
from pathlib import Path


def run(rig):
    rig.refuse_breakpoints("a", and_ptrace=True)
    build, start = rig.compile, "pthread_create("
    rig.compile = lambda source, *flags: build(source.replace(start, "mprotect(buffer, SIZE, PROT_READ), " + start), *flags)
    runpy.run_path(Path(__file__).with_name("killed-write-of-zeros-is-torn.py"))["run"](rig)
