"""A shell is in `old/project/src` when another mount moves `project` out of `old`. It can then move `old` into its own directory."""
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
