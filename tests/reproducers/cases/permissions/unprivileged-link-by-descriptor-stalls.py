"""Under a daemon without CAP_DAC_READ_SEARCH, a link into the root by descriptor is quick, even if another mount has renamed and resized the file."""
import os
import time


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b", prefix=("setpriv", "--bounding-set", "-dac_read_search"))
    (a / "file").write_text("short")
    held, descriptors = os.open(b / "file", os.O_PATH), os.open("/proc/self/fd", os.O_RDONLY)
    (a / "file").write_text("a little longer")
    os.rename(a / "file", a / "moved")
    began = time.monotonic()
    os.link(str(held), b / "link", src_dir_fd=descriptors)
    rig.expect(time.monotonic() - began < 3, f"the link took {time.monotonic() - began:.1f} s")
