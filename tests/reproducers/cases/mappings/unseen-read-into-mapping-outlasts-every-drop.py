"""`read-into-another-mounts-mapping-outlasts-every-drop` holds for a read that no daemon can inspect."""
import runpy
from pathlib import Path


def run(rig):
    runpy.run_path(Path(__file__).with_name("read-into-another-mounts-mapping-outlasts-every-drop.py"))["run"](rig, rig.without_tracing())
