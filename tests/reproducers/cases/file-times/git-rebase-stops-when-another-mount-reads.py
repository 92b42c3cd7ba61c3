"""`git rebase` goes through while another mount is searching the work tree.

git records each file's `fstat` just before it closes it, and takes a later time for an edit. A file of over 4 MiB is first uploaded, so a
time from its commit would often fall in a later second. The same search on git's own mount is the control.
"""
import os
import subprocess
import threading
import time

HISTORY = """
git init -qb main; for name in a b c d; do yes $name | head -c 5M > $name; done; git add .; git commit -qm start
git checkout -qb topic; for i in 1 2 3; do echo $i | tee -a a b c d; git commit -qam $i; done
git checkout -q main; touch other; git add other; git commit -qm other; git gc -q
"""
ENV = os.environ | {f"GIT_{who}_{what}": "a@b" for who in ("AUTHOR", "COMMITTER") for what in ("NAME", "EMAIL")} | {"LC_ALL": "C"}


def shell(command, where, check=False):
    return subprocess.run(["sh", "-ec", command], cwd=where, env=ENV, capture_output=True, text=True, check=check)


def failed_rebase(here, there, seconds):
    """Keeps rebasing in `here`, while `grep` keeps running in `there`. Returns the first failure's message."""
    done, end = threading.Event(), time.monotonic() + seconds

    def search():
        while not done.wait(0.01):
            shell("grep -rl --exclude-dir=.git . .", there)

    threading.Thread(target=search, daemon=True).start()
    try:
        while time.monotonic() < end:
            rebase = shell("git checkout -qf -B work topic; git status -s; git rebase -q main", here)
            if rebase.returncode:
                return " ".join(rebase.stderr.split("Please")[0].split())
    finally:
        done.set()


def run(rig):
    local = rig.home / "local"
    local.mkdir()
    shell(HISTORY, local, check=True)
    rig.start("--from", local)
    a = rig.mount("a")
    assert not failed_rebase(a, a, 1), "the control failed"
    failure = failed_rebase(a, rig.mount("b"), 25)
    rig.expect(not failure, f"git rebase stopped: {failure}")
