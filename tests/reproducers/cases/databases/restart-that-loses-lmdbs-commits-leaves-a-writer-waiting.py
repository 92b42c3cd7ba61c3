"""`restart-leaves-an-lmdb-writer-waiting-for-ever`, with commits that LMDB has not synced. The kill loses those, and still nobody is left waiting."""
import runpy
from pathlib import Path


def run(rig):
    runpy.run_path(Path(__file__).with_name("restart-leaves-an-lmdb-writer-waiting-for-ever.py"))["run"](rig, "MDB_NOSYNC")
