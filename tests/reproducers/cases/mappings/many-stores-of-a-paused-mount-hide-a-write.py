"""A mapping shows no old byte after another mount's close, even if its own daemon is paused for 20 s with tens of thousands of pages dirty."""
from dirty_mappings import check


def run(rig):
    check(rig, "kill -STOP $0", "kill -CONT $0")
