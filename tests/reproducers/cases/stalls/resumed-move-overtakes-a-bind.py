"""A socket lands in a directory that a stalled mount had already moved, if the move is made again in the middle of its path.

That is as in resumed-move-overtakes-a-path, but the kernel never starts a `bind` again (journal/bugs/resumed-move-overtakes-a-path.md).
"""
import runpy
from pathlib import Path


def run(rig):
    overtake = runpy.run_path(Path(__file__).with_name("resumed-move-overtakes-an-unseen-path.py"))["overtake"]
    rig.expect("socket" not in overtake(rig), "socket was made, and is not at its path")
