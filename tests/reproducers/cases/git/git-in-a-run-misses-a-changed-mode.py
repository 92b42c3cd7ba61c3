"""In a run, git sees a `chmod +x`, even after it has looked with `core.fileMode=false`."""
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
