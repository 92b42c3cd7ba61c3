"""A file's new owner may `fchmod` it through a writable bind mount, even if the daemon's own mount point is read-only."""
import os
import subprocess
import time

from rig import sh


def run(rig):
    rig.start()
    a, b, bound = rig.mount("a"), rig.mount("b"), rig.home / "bound"
    bound.mkdir()
    sh("mount", "--bind", b, bound)
    if not os.environ.get("CONTROL"):
        sh("mount", "-i", "-o", "remount,bind,ro", b)
    (a / "file").touch()
    held = os.open(bound / "file", os.O_RDONLY)
    os.chown(a / "file", 1000, 1000)
    time.sleep(10)
    done = subprocess.run(["python3", "-c", f"import os; os.fchmod({held}, 0o600)"], pass_fds=[held], capture_output=True, text=True,
                          user=1000, group=1000, extra_groups=[], env={"PATH": os.defpath}, cwd="/", check=False)
    rig.expect(done.returncode == 0, f"the owner's fchmod gave {done.stderr.rpartition(']')[2].strip()}")
