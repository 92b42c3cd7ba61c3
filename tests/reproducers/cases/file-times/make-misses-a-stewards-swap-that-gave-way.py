"""`make` misses a swap of a link on the steward's own mount, if a lookup of a moved directory needed that rename's locks, and the mount then stalled.

Cause: such a rename returns before it is stored, and the steward has nobody to hand it to. See journal/bugs/make-misses-old-times-put-in-place.md.
"""
import runpy
from pathlib import Path


def run(rig):
    runpy.run_path(Path(__file__).with_name("make-misses-a-swap-that-gave-way.py"))["run"](rig, is_steward=True)
