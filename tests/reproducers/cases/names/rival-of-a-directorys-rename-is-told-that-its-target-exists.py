"""Two mounts race to rename a directory with `RENAME_NOREPLACE`. The loser gets `ENOENT`, and not `EEXIST`."""
import os

from rename_rivals import race


def run(rig):
    race(rig, os.mkdir, "job", "taken")
