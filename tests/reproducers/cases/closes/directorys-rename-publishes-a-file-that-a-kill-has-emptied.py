"""A script fills a new directory, swaps it for the old one, syncs both and removes the old. If a daemon with `--restart` is killed meanwhile, it exits with 0, and the only copy left is empty.

Kind: lost-data
Needs: one ordinary fault
Promise: 20, "no empty one is published", and journal/no-success-on-a-loss.md: every call that gives a file a name knows of its lost writes.
Cause: `rename_if` in crates/fs/src/names/rename.rs consults the record of losses only if it moves a regular file. The close at the command's exit can tell nobody.
Fix: while the record has incomplete files, refuse to move a directory that is among their ancestors. Each inode has its parent.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import signal
import subprocess
import time

SAVE = """mkdir next && python3 -uc 'import sys; print("new"); print(file=sys.stderr); input()' > next/file &&
          mv live previous && mv next live && sync . live && rm -r previous"""


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (a / "live").mkdir()
    (a / "live/file").write_text("old\n")
    job = subprocess.Popen(["bash", "-c", SAVE], cwd=a, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    job.stderr.readline()
    if not os.environ.get("CONTROL"):
        os.kill(rig.pids["a"], signal.SIGKILL)
    time.sleep(2)
    job.communicate(b"\n")
    found = {path.parent.name: path.read_text() for path in b.glob("*/file")}
    rig.expect(any(found.values()), f"the script exited with {job.returncode}, and all that is left is {found}")
