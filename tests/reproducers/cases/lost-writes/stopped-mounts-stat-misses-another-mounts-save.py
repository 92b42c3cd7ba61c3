"""A kill loses a write, and its mount stops. Another mount then changes the file, and syncs it. A new `stat` on the first gives the size that was synced.

CONTROL=1 kills nothing.
"""
import os
import subprocess
import sys

from rig import sh

WRITER = "import os; os.write(os.open('file', os.O_WRONLY), b'lost'); print(flush=True), os.read(0, 1)"


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--restart")
    (b / "file").write_text("old")
    writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    if not os.environ.get("CONTROL"):
        rig.restart("a")
    writer.communicate()
    for mode, added in ("ab", 10), ("wb", 1000), ("wb", 1):
        with open(b / "file", mode, buffering=0) as file:
            file.write(bytes(added)), os.fsync(file.fileno())
        synced, size = (int(sh("stat", "--format", "%s", point / "file")) for point in (b, a))
        rig.expect(size == synced, f"after another mount had synced {synced} bytes, stat gave {size}")
