"""On a mount where several threads change names, a rename that needed another mount's lease waited for it with the kernel's lock on renames.

Kind: hang-or-lapse
Promise: docs/semantics.md: "Other mounts' calls wait only if they need what it was using".
Cause: see journal/before-the-locks.md.
"""
import itertools
import subprocess
import threading
import time
from collections import Counter

from processes import proc

MOVER = "import os, sys; print(flush=True); sys.stdin.readline(); os.rename(*sys.argv[1:])"


def run(rig):
    rig.start(latency="5")
    here, there = rig.mount("here"), rig.mount("there")
    for name in "shared", "own":
        (here / name).mkdir()
    (here / "own/file").touch()
    mover = subprocess.Popen(["python3", "-c", MOVER, here / "own/file", here / "shared/name"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert mover.stdout.readline()
    turns = itertools.count()

    def change_names(path):
        while mover.poll() is None:
            path.mkdir(), path.rmdir(), next(turns)
            time.sleep(0.002)

    crowd = [threading.Thread(target=change_names, args=[here / "own" / name]) for name in "abc"]
    [thread.start() for thread in crowd]
    (there / "shared/name").touch(), (there / "shared/name").unlink()
    # This mount learns that the name is free. The other keeps a lease on it, and goes on writing in the directory.
    assert not (here / "shared/name").exists()
    (there / "shared/other").touch()
    seen = next(turns)
    while next(turns) < seen + 200:
        time.sleep(0.01)
    rig.pause("there")
    mover.stdin.close()
    places = Counter()
    while mover.poll() is None:
        stack = proc(mover.pid, "stack")
        if "request_wait_answer" in stack:
            places["walking" if "link_path_walk" in stack else "locked"] += 1
        time.sleep(0.02)
    [thread.join() for thread in crowd]
    assert mover.returncode == 0
    rig.expect(places["locked"] <= max(places["walking"], 20), f"the rename waited with its locks: {dict(places)}")
