"""A user's `tarn restore --replace` says "cannot restore ... Permission denied", although it has replaced the path and deleted its newer files.

It takes a read-only directory in the tree that is replaced, such as Go's module cache. The status is 5, which is also that of refused keys.

Kind: wrong-answer
Needs: plain use
Promise: 177, "`tarn restore` brings a path back whole, or leaves it". A user who is told that it failed takes the path for left.
Cause: read, not traced. `restore` (volume/src/restore.rs) returns the failure of `remove_dir_all`, which cannot empty a directory of mode 555 in the old tree.
Fix: make those directories writable first, and only warn if the old tree cannot be removed.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import shutil
import subprocess

USER = ("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups")


def run(rig):
    rig.start("--owner", "1000:1000", latency="1-3")
    a = rig.mount("a")
    subprocess.run([*USER, "sh", "-ec", "mkdir tree; echo old > tree/file"], cwd=a, check=True)
    rig.tarn("snapshot", rig.url, "old", check=True)
    mode = 755 if os.environ.get("CONTROL") else 555
    subprocess.run([*USER, "sh", "-ec", f"cd tree; echo new > file; mkdir module; touch module/file; chmod {mode} module"], cwd=a, check=True)
    binary = shutil.copy(rig.binary, rig.home / "tarn")  # Where that user can run it.
    done = subprocess.run([*USER, binary, "restore", a / "tree", "--from", "old", "--replace"], env=rig.env | {"HOME": "/nonexistent"}, check=False)
    found = (a / "tree/file").read_text().strip()
    rig.expect(found == ("new" if done.returncode else "old"), f"the restore exited with {done.returncode}, and the path has the {found} bytes")
