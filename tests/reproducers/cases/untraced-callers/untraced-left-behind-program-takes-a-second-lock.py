"""A program that has been left behind in a locked directory must be able to list it, and must find the lock taken, under a daemon that can neither trace it nor open a node by number."""
import fcntl
import os
import subprocess

import busy_parent

WITHOUT_SEARCH = ["setpriv", "--bounding-set=-dac_read_search", "--inh-caps=-all"]


def run(rig):
    there, here = busy_parent.prepare(rig, lambda: rig.without_tracing() + WITHOUT_SEARCH)
    os.chdir(here / "old/work")
    with busy_parent.moved(rig, there, here):
        for path in "new/work", "new/work/inner":
            fcntl.flock(os.open(here / path, os.O_RDONLY), fcntl.LOCK_EX)
    for path in ".", "inner":
        rig.expect(subprocess.run(["ls", path], capture_output=True).returncode == 0, f"{path} cannot be listed")
        status = subprocess.run(["flock", "-n", "-E", "75", path, "true"]).returncode
        rig.expect(status == 75, f"flock of {path} gave {status}")
    try:
        rig.expect(os.getcwd().endswith("/new/work"), f"the path is {os.getcwd()}")
    except FileNotFoundError:
        pass
