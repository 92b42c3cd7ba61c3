"""A program that has been left behind in a moved directory must be able to list it while another has it open by its new name."""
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
