"""A mapping shows no old byte after another mount's close, even if its own daemon is paused for over 30 s with thousands of pages dirty."""
import os
import signal
import subprocess
import sys
import time

SIZE = 200 << 20
PLACE = SIZE - 4097
MAPPER = f"""
import mmap, os, sys
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, {SIZE}), os.fsync(file)
pages = mmap.mmap(file, 0)
pages[::4096] = b"y" * {SIZE // 4096}
print(flush=True), sys.stdin.read()
print(pages[{PLACE}], flush=True)
"""


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    mapper = subprocess.Popen([sys.executable, "-c", MAPPER], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert mapper.stdout.readline()
    rig.pause("a")
    with open(b / "file", "r+b") as there:
        os.pwrite(there.fileno(), b"x", PLACE)
    mapper.stdin.close()
    time.sleep(0.3)
    if rig.alive("a"):
        rig.resume("a")
    shown = mapper.stdout.read()
    rig.expect(shown == b"%d\n" % ord("x") or not shown and mapper.wait() == -signal.SIGBUS, f"the mapping has the byte {shown}")
