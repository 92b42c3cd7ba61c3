"""A program that enters a moved directory while its old parent is busy must find its lock taken, and that of a directory below it."""
import fcntl
import os
import subprocess

import busy_parent


def run(rig):
    there, here = busy_parent.prepare(rig)
    for path in "old/work", "old/work/inner":
        fcntl.flock(os.open(here / path, os.O_RDONLY), fcntl.LOCK_EX)
    with busy_parent.moved(rig, there, here):
        below = subprocess.Popen(["flock", "-n", "-E", "75", here / "new/work/inner", "true"])
        os.chdir(here / "new/work")
        rig.expect(below.wait() == 75, f"flock of the directory below gave {below.returncode}")
    status = subprocess.run(["flock", "-n", "-E", "75", ".", "true"]).returncode
    rig.expect(status == 75, f"flock from inside gave {status}")
    rig.expect(os.getcwd().endswith("/new/work"), f"the path is {os.getcwd()}")
