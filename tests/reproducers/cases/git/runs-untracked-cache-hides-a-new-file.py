"""After a `git status` in a run, git still finds a file that was made in the same second, inside the run and outside."""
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
