"""An LMDB reader on a mount with read-only keys is refused at its `mdb_env_open`, and can read a snapshot."""
import runpy
from pathlib import Path


def run(rig):
    runpy.run_path(Path(__file__).with_name("lmdb-reader-on-a-read-only-mount-dies-between-transactions.py"))["run"](rig, {"AWS_ACCESS_KEY_ID": "reader"})
