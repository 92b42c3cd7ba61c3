"""As make-misses-a-link-that-is-made-anew, for a hard link."""
import os
import runpy
from pathlib import Path


def run(rig):
    scene = runpy.run_path(Path(__file__).with_name("make-misses-a-link-that-is-made-anew.py"))["run"]
    scene(rig, lambda top, version: os.link(top / version, top / "in"))
