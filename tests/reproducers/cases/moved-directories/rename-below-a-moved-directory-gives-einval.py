"""A shell is in `old/project/src` when another mount moves `project` out of `old`. From then on `mv /old .` there fails with "cannot move to a subdirectory of itself", which is untrue.

Kind: wrong-answer
Needs: plain use
Promise: 11, that no mount sees the state from before a rename, 37, and 306, whose only exceptions are `getcwd` and two quick moves.
Cause: the kernel checks a rename for loops by its own dentries, and gives EINVAL without asking. `confirm_parent` in crates/fuse/src/namespace/parents.rs
corrects only the parent of a directory that the call passes through, and not that directory's further ancestors. Only read.
Fix: when the GETATTR is a rename's, confirm the whole lineage of its directory.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import subprocess
import time


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "old/project/src").mkdir(parents=True)
    os.chdir(a / "old/project/src")
    mover = a if os.environ.get("CONTROL") else b
    (mover / "old/project").rename(mover / "project")
    for _ in range(3):
        time.sleep(1)
        moved = subprocess.run(["mv", a / "old", "."], capture_output=True, text=True, check=False)
        if moved.returncode == 0:
            return
        rig.expect(False, moved.stderr.strip().replace(str(a), ""))
    rig.expect(False, "so did two more tries")
