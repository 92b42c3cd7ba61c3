"""Two mounts race to move a directory to the same name in another one, with `RENAME_NOREPLACE`. Both have its old name cached. The loser gets `ENOENT`, and not `EEXIST`."""
import os

from rename_rivals import race


def run(rig):
    race(rig, os.mkdir, "new/job", "taken/job", looks_first=True)
