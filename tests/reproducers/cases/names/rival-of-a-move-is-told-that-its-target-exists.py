"""Two mounts race to move a file to the same name in another directory, with `RENAME_NOREPLACE`. The loser gets `EEXIST`, and not `ENOENT`.

Kind: wrong-answer
Cause: with both names alike, nothing tells the target's lookup from the source's (fuse/src/namespace/rename_race.rs).
"""
import os

from rename_rivals import race


def run(rig):
    race(rig, os.mknod, "new/job", "taken/job")
