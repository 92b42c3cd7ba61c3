"""A program that has been left behind in a moved directory cannot lock it, for as long as another has it open by its new name.

Cause: the two know it by different nodes, each with its own locks, so the daemon holds that of the second (crates/mirror/src/nodes/open_directories.rs).
The refusal takes the place of a second holder: see journal/bugs/left-behind-program-cannot-open-its-directory.md.
"""
import fcntl
import os

import busy_parent


def run(rig):
    there, here = busy_parent.prepare(rig)
    os.chdir(here / "old/work")
    with busy_parent.moved(rig, there, here):
        os.open(here / "new/work", os.O_RDONLY)
    try:
        fcntl.flock(os.open(".", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        rig.expect(False, "the free lock is refused")
