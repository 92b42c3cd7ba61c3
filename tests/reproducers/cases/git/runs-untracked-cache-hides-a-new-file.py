"""After one `git status` in a run, git misses a new file for good: outside the run, and inside it wherever the hook answers "everything".

Kind: wrong-answer
Needs: plain use (a file is made in the same second as an earlier one and a `git status`, and a later `git add` rewrites the index)
Promise: 106, "git's answers are as fresh as without", and 332, "no repository's change". gate/README.md says of git outside a run: "Its answers are right".
Cause: tarn/src/commands/run/git_hook.rs forces `core.untrackedCache` on for every repository. The cache stays in the index, and git outside
    keeps using it. Without the hook's nanoseconds, git compares a directory's whole seconds, and forgets that they were racy when it next
    writes the index. So it does in a run for a repository elsewhere, a split index, or once after a git without the hook. Read.
Fix: never answer "/" while the cache is trusted: compare its directories by `lstat` in the hook. For git outside, do not let the cache hold a
    directory of the present second, or leave the cache off. A nested repository that loses its `.git` also stays listed as it was.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import subprocess
import time


def run(rig):
    rig.start(latency="0-1")
    mount = rig.mount("a")
    (rig.home / ".gitconfig").write_text("[user]\nname = A\nemail = a@example.com\n")
    in_run = [] if os.environ.get("CONTROL") == "1" else [rig.binary, "run", mount, "--"]

    def sh(script, launcher=(), at=mount):
        return subprocess.run([*launcher, "sh", "-c", script], cwd=at, env=rig.env | {"HOME": str(rig.home)}, stdout=subprocess.PIPE, text=True, check=False).stdout

    for name, at, later in ("outside the run", mount / "repository", ()), ("in a run, for a repository on a disk", rig.home / "repository", in_run):
        at.mkdir()
        sh("git init -q . && mkdir src && touch src/old top && git add . && git commit -qm first", at=at)
        time.sleep(2.02 - time.time() % 1)
        sh("touch src/one; git status -s; touch src/two", in_run, at)
        time.sleep(1.1)
        sh("echo 2 > top; git add top; git status -s", later, at)
        status = sh("git status -s", later, at)
        assert "src/one" in status, status
        rig.expect("src/two" in status, f"{name}, git status kept leaving out the new file src/two: {status!r}")
