"""In a run, `git status` and `git commit -a` miss a `chmod +x` for good, once any git has looked with `core.fileMode=false`.

Kind: wrong-answer
Needs: plain use (`git -c core.fileMode=false status`, or turning `core.fileMode` on in a repository that had it off)
Promise: 106, "With `tarn fsmonitor`, git's answers are as fresh as without".
Cause: `stat_data` in tarn/src/commands/fsmonitor/git_index.rs skips the entry's mode, "since neither changes without the change time".
    But git records the new change time beside the old mode when it ignores modes. Plain git compares the mode each time. Read.
Fix: put the type and the owner's execute bit in `Stamp`, and name an entry whose mode differs. That also mends two more misses that were
    seen: a link that is checked out as a file once `core.symlinks` is turned on, and, if gitlinks are always named, every edit inside
    a submodule with git 2.34 (Ubuntu 22.04's), which trusts the hook for those.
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

    sh("git init -q . && echo true > script && git add script && git commit -qm first && sleep 1.1 && chmod +x script")
    time.sleep(1.1)
    sh("for turn in 1 2 3; do git -c core.fileMode=false status -s; sleep 1.1; done", in_run)
    status = sh("git status -s; git commit -qam second > /dev/null", in_run)
    mode = sh("git ls-tree HEAD script").split()[0]
    rig.expect(status == " M script\n" and mode == "100755", f"after chmod +x, git status said {status!r}, and git commit -a left the mode {mode}")
