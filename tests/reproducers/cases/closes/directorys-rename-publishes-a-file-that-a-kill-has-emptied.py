"""A script that fills a new directory and swaps it for the old one is left with a whole copy, even if a daemon with `--restart` is killed meanwhile."""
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
