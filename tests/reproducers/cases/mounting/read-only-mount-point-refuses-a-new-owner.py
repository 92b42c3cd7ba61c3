"""If the daemon's own mount point is made read-only beside a writable bind mount, a file's new owner is still refused an `fchmod` 10 s after another mount's `chown`.

Kind: wrong-answer
Needs: rare (a read-only mount point with a writable bind mount of it)
Promise: 41, "Each mount enforces the current mode and owner". semantics.md lets `fchmod` refuse a new owner only "briefly".
Cause: read, not traced. `OwnCalls::start` (linux/src/own_calls.rs) reaches inodes through the first mount point, where the `chown` in `touch` gives `EROFS`.
    That error is dropped, so the kernel keeps the old owner. `OwnCalls::lock` rests on the same call.
Fix: on `EROFS`, go through `mount_again`, or through the caller's own mount.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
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
