"""A program that holds a write lease on a file gets no SIGIO from its own `msync`."""
import os
import subprocess

PROGRAM = """
import fcntl, mmap, os, sys, time
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 4096), fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
pages = mmap.mmap(file, 0)
if not sys.argv[1]:
    pages[0] = 1
pages.flush(), time.sleep(0.3)
"""


def run(rig):
    rig.start(latency="2")
    words = ["python3", "-c", PROGRAM, os.environ.get("CONTROL", "")]
    subprocess.run(words, cwd=rig.home, check=True)
    status = subprocess.run(words, cwd=rig.mount("a"), check=False).returncode
    rig.expect(status == 0, f"the program ended with {status}")
