"""A copy of a volume's prefix is restored in place while a mount is dormant, and is then used for longer than the lost volume was after that copy.

The dormant mount wakes as if nothing had happened. Inode numbers have been given out again, so a shell that sat in one directory is now in
another, and its `rm *` removes files that another mount has closed there (promises 94 and 197).

Cause: a waking mount knows a restored volume only by a head whose revision is lower than one that it has seen.
Possible fix: a random mark for each writer id in its inodes, which changes the format.
"""
import runpy
from pathlib import Path

TIMEOUT = 400
SCENE = runpy.run_path(Path(__file__).with_name("dormant-mount-wakes-into-a-restored-prefix.py"))


def run(rig):
    remove = SCENE["restore_beside_a_sleeper"](rig)
    SCENE["catch_up"](rig)
    remove()
