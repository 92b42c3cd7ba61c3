"""Under a daemon that may not trace its callers and without CAP_DAC_READ_SEARCH, a link into the root is quick, if this mount has set the file's mode and another has then changed it."""
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=(*rig.without_tracing(), "setpriv", "--bounding-set", "-dac_read_search"))
    (a / "file").write_text("short")
    (b / "file").chmod(0o640)
    (a / "file").write_text("a little longer"), (a / "file").chmod(0o600)
    began = time.monotonic()
    os.link(b / "file", b / "link")
    rig.expect(time.monotonic() - began < 3, f"the link took {time.monotonic() - began:.1f} s")
