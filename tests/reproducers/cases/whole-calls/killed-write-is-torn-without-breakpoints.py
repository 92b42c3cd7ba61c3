"""A daemon that is refused `perf_event_open` still leaves all of a killed write of untouched memory, or none."""
import runpy
from pathlib import Path


def run(rig):
    rig.refuse_breakpoints("a")
    runpy.run_path(Path(__file__).with_name("killed-write-of-zeros-is-torn.py"))["run"](rig)
