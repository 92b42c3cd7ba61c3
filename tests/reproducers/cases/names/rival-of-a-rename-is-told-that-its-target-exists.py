"""Two mounts race to rename a file with `RENAME_NOREPLACE`. The loser gets `ENOENT`, since the two names never existed together (promises 37 and 49)."""
import os

from rename_rivals import race


def run(rig):
    race(rig, os.mknod, "job", "taken")
