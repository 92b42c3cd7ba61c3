"""A program that has been left behind in a moved directory gets ESTALE from opening `.`, for as long as another has it open by its new name.

Cause: the two know it by different nodes, each with its own locks, and a path that starts inside one never leads to the other.
The error takes the place of a second holder: see journal/bugs/busy-parent-leaves-a-lock-behind.md.
"""
import os

import busy_parent


def run(rig):
    there, here = busy_parent.prepare(rig)
    os.chdir(here / "old/work")
    with busy_parent.moved(rig, there, here):
        os.open(here / "new/work", os.O_RDONLY)
    try:
        os.listdir(".")
    except OSError as error:
        rig.expect(False, f"a listing gives {error.strerror}")
