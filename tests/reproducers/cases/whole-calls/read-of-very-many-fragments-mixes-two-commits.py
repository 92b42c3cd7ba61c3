"""A `read` of over 262,144 fragments shows one commit, or fails, though another mount changes both ends of its file meanwhile."""
import os

from slow_reads import read_beside


def change_ends(path):
    with open(path, "r+b") as file:
        for at in 0, path.stat().st_size - 3:
            os.pwrite(file.fileno(), b"new", at)


def run(rig):
    old, seen = read_beside(rig, change_ends)
    rig.expect(seen in (None, old, b"new" + old[3:-3] + b"new"), seen and f"it read {len(seen)} bytes, from {seen[:3]} to {seen[-3:]}")
