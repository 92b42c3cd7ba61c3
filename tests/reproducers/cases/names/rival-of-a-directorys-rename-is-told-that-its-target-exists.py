"""Two mounts race to rename a directory with `RENAME_NOREPLACE`. The loser gets `EEXIST`, and not `ENOENT`.

Kind: wrong-answer
Cause: the other mount's rename comes between the kernel's two lookups, and no sightings are kept of directories.
"""
import os

from rename_rivals import race


def run(rig):
    race(rig, os.mkdir, "job", "taken")
