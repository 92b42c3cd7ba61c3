"""A daemon that is refused both `perf_event_open` and `ptrace` still leaves all of a killed write of untouched memory, or none."""
import runpy
from pathlib import Path


def run(rig):
    rig.refuse_breakpoints("a", and_ptrace=True)
    runpy.run_path(Path(__file__).with_name("killed-write-of-zeros-is-torn.py"))["run"](rig)
