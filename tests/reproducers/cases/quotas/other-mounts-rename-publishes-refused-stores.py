"""A new file that was sized, mapped and stored to past the quota replaces no saved one, whichever mount renames it."""
import contextlib
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


SIZE = 8 << 20
WRITER = f"""
import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_TRUNC)
os.ftruncate(file, {SIZE})
if os.environ.get("CONTROL") == "1":
    os.fsync(file)
pages = mmap.mmap(file, 0)
pages[:] = b"x" * {SIZE}
os._exit(0)
"""


def run(rig):
    rig.start("--quota", "4MiB", latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("saved")
    subprocess.run(["python3", "-c", WRITER, a / "next"], check=True, timeout=60)
    time.sleep(1)
    with contextlib.suppress(OSError):
        (a / "next").rename(a / "file")
        raise AssertionError("nothing was lost")
    with contextlib.suppress(OSError):
        (b / "next").rename(b / "file")
    found = (b / "file").read_bytes()
    rig.expect(found in (b"saved", b"x" * SIZE), f"the rename replaced a saved file with one that has {found.count(b'x')} of {SIZE} stored bytes")
