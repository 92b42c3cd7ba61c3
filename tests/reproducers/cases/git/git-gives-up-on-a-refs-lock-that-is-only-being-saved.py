"""Outside a run, `git gc` or `git commit` can fail with "cannot lock ref" because the other is changing that ref, on one mount or on two.

git waits 100 ms for a ref's lock, which on a disk is held for far less. Here its holder waits for the store twice. With requests of 20 to 80 ms,
17 of 81 `git gc` and 1 of 180 commits failed. This case has requests of 80 ms. The control sets `core.filesRefLockTimeout`.

Kind: broken-promise
Promise: docs/semantics.md: "Whatever it does not mention works as on a local disk". The advice on git in docs/operations.md lacks this setting,
  though crates/tarn/tests/programs/git.rs gives it to its own repositories.
Cause: the lock file's close waits for one PUT, and its removal for another (crates/fuse/src/programs/git.rs, `own_lock_file`). Only read.
Fix: advise `core.filesRefLockTimeout` and `core.packedRefsTimeout`, and have this case set what the manual advises.
"""
import os
import subprocess

GIT = ["git", "-c", "user.name=a", "-c", "user.email=a@example.invalid"]


def run(rig):
    rig.start(latency="80-80")
    here, there = rig.mount("here"), rig.mount("there")
    git = [*GIT, "-c", "core.filesRefLockTimeout=30000"] if "CONTROL" in os.environ else GIT
    subprocess.run([*git, "init", "-q", "--template=", "-b", "main"], cwd=here, check=True)
    subprocess.run([*git, "commit", "-qm", "first", "--allow-empty"], cwd=here, check=True)

    for number in range(5):
        commit = subprocess.Popen([*git, "commit", "-qm", str(number), "--allow-empty"], cwd=here)
        while commit.poll() is None and not (there / ".git/HEAD.lock").exists():
            pass
        step_of_gc = subprocess.run([*git, "reflog", "expire", "--all"], cwd=there, capture_output=True, text=True, check=False)
        commit.wait()
        rig.expect("cannot lock ref" not in step_of_gc.stderr, "a step of `git gc` could not lock a ref beside a commit")
