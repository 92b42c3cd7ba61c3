"""Two mounts race to move a file to the same name in another directory, with `RENAME_NOREPLACE`. The loser gets `ENOENT`, and not `EEXIST`."""
import os

from rename_rivals import race


def run(rig):
    race(rig, os.mknod, "new/job", "taken/job")
