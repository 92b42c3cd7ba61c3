"""Under a daemon without CAP_DAC_READ_SEARCH, a hard link into the mount's root takes 8 to 10 s if another mount has changed the file's size.

Cause: as in link-in-root-deadlock. Such a daemon cannot open a file by its node id, so its own call looks a made-up name up in the root, whose lock the link holds.
Fix: make that lookup in a directory of the daemon's own, whose name the kernel has cached.
"""
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=("setpriv", "--bounding-set", "-dac_read_search"))
    (a / "file").write_text("short")
    os.stat(b / "file")
    (a / "file").write_text("a little longer")
    began = time.time()
    os.link(b / "file", b / "link")
    rig.expect(time.time() - began < 3, f"the link took {time.time() - began:.1f} s")
