"""After a close has failed in a long outage and its writes have been discarded, a mapping that was already there no longer shows them.

The outage must outlast both the close and the release, 40 s each.
"""
import contextlib
import mmap
import os
import subprocess
import sys
import time

TIMEOUT = 240
WRITE = """
import os, sys
file = os.open(sys.argv[1], os.O_RDWR)
os.write(file, b"failed")
print(), input()
os.close(file)
"""


def look(view):
    """Reads it in a call, which a fault fails, where one in a load would kill us."""
    source, sink = os.pipe()
    return os.read(source, os.write(sink, view))


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"first....")
    writer = subprocess.Popen([sys.executable, "-uc", WRITE, a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    writer.stdout.readline()
    view = mmap.mmap(os.open(a / "file", os.O_RDONLY), 9, prot=mmap.PROT_READ)
    print("before the outage:", look(view))
    rig.control(down=True)
    time.sleep(3)
    writer.stdin.write(b"\n")
    time.sleep(88)
    rig.control(down=False)
    writer.wait()
    time.sleep(5)
    # An error is no wrong answer.
    with contextlib.suppress(OSError):
        stored, shown = (b / "file").read_bytes(), look(view)
        rig.expect(shown == stored, f"5 s after the outage the mapping shows {shown!r}, and the file holds {stored!r}")
