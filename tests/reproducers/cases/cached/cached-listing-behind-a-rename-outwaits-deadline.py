"""The same as on a plain mount, though such a listing first asks for its directory's attributes, as a call with a path does."""
import runpy
from pathlib import Path

TIMEOUT = 120


def run(rig):
    rig.is_cached = True
    runpy.run_path(Path(__file__).parents[1] / "deadlines/listing-behind-a-rename-outwaits-deadline.py")["run"](rig)
