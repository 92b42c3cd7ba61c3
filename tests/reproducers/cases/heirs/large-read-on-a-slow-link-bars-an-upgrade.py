"""A program reads a file of 120 MiB in one call, over a link of 40 Mbit/s. `tarn upgrade` tries for 15 s and is refused, although the mount has nothing to save.

Kind: broken-promise
Needs: plain use
Promise: 157, by which the old build goes on only if the heir cannot start, or saving takes over 15 s.
Cause: `Reads::must_be_drained` counts every piece of a long read as a change, and `is_quiet` in crates/fuse/src/dispatch/holding.rs waits for the whole call, within 450 ms.
Fix: let an upgrade come between two pieces, and leave the layout to the heir.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import subprocess
import time


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "file").write_bytes(os.urandom(120 << 20))
    subprocess.run(["tc", "qdisc", "add", "dev", "v3", "root", "tbf", "rate", "40mbit", "burst", "64k", "latency", "20ms"], check=True)
    subprocess.Popen(["dd", f"if={a}/file", "of=/dev/null", "bs=64k" if os.environ.get("CONTROL") else "bs=120M", "status=none"])
    time.sleep(1)
    upgrade = rig.tarn("upgrade", a)
    rig.expect(upgrade.returncode == 0, upgrade.stderr.strip())
