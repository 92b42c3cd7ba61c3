"""Under a daemon without CAP_DAC_READ_SEARCH, a hard link into the mount's root is quick even if another mount has changed the file's size."""
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=("setpriv", "--bounding-set", "-dac_read_search"))
    (a / "file").write_text("short")
    os.stat(b / "file")
    (a / "file").write_text("a little longer")
    began = time.monotonic()
    os.link(b / "file", b / "link")
    rig.expect(time.monotonic() - began < 3, f"the link took {time.monotonic() - began:.1f} s")
