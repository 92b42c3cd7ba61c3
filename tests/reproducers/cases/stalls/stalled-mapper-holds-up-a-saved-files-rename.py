"""The rename of a saved file does not outwait a stalled mount that has only read it, through a read-only mapping of an O_RDWR descriptor."""
import os
import subprocess
import time

CONTROL = os.environ.get("CONTROL") == "1"


MAPPER = """
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], int(sys.argv[2])), 0, access=mmap.ACCESS_READ)
print(pages[0], flush=True), sys.stdin.read()
"""


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_text("saved")
    reader = subprocess.Popen(["python3", "-c", MAPPER, a / "file", str(os.O_RDONLY if CONTROL else os.O_RDWR)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert reader.stdout.readline()
    rig.pause("a")
    began = time.monotonic()
    (b / "file").rename(b / "moved")
    took = time.monotonic() - began
    rig.expect(took < 15, f"the rename of a saved file waited {took:.0f} s for a mount that had only read it")
