"""The `flock` of a directory that another mount has moved keeps its one holder when a daemon with `--restart` is killed."""
import fcntl
import os
import signal
import subprocess
import time

import busy_parent


def has_two_holders(rig, there, here):
    (here / "old/work").mkdir(parents=True), (here / "new").mkdir()
    os.chdir(here / "old/work")
    with busy_parent.moved(rig, there, here):
        holder = os.open(here / "new/work", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    waiter = subprocess.Popen(["flock", ".", "true"])
    time.sleep(2)
    assert waiter.poll() is None
    if not os.environ.get("CONTROL"):
        os.kill(int((rig.home / f"{here.parent.name}.pid").read_text()), signal.SIGKILL)
    time.sleep(2)
    return waiter.poll() == 0


def run(rig):
    rig.start(latency="5")
    there, here = rig.mount("there"), rig.mount("here", "--restart")
    # Now and then the directory follows its move after all.
    rig.expect(not any(has_two_holders(rig, there / name, here / name) for name in "abcd"), "a waiter got the directory's lock while another program held it")
