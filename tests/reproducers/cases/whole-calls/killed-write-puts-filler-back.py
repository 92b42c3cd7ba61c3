"""A mapping stores a byte, and a killed program's `write` over that page is taken back. What another mount has meanwhile written to the rest of the page is kept."""
import mmap
import os
import subprocess
import sys
import time

SIZE = 256 << 20
WRITER = f"import os, sys; input(); os.write(os.open(sys.argv[1], os.O_WRONLY), bytes({SIZE}))"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"o" * SIZE)
    # It starts first, since it would close its copy of the file, and so commit the store.
    writer = subprocess.Popen([sys.executable, "-c", WRITER, a / "file"], stdin=subprocess.PIPE, bufsize=0)
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    pages = mmap.mmap(here, 4096)
    pages[0] = ord("m")
    os.pread(here, 4, 0)  # This has the page written back.
    os.pwrite(there, b"w", 2), os.fsync(there)
    writer.stdin.write(b"\n")
    while os.pread(here, 1, 0) == b"m":
        time.sleep(0.001)
    writer.kill(), writer.wait()
    os.fsync(here)
    found = os.pread(there, 4, 0)
    rig.expect(found in (b"mowo", bytes(4)), f"the file has {found}")
