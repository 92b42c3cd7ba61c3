"""An LMDB reader on a mount with read-only keys dies of SIGBUS if another mount commits between its transactions.

Kind: broken-promise
Promise: 64, and docs/semantics.md: it is the second mount's `mdb_env_open` that fails.
Cause: such keys can post no sign that would keep the writer out (journal/bugs/lmdb-reader-on-a-read-only-mount-dies-between-transactions.md).
"""
import runpy
from pathlib import Path


def run(rig):
    runpy.run_path(Path(__file__).with_name("lmdb-reader-on-a-read-only-mount-dies-between-transactions.py"))["run"](rig, {"AWS_ACCESS_KEY_ID": "reader"})
