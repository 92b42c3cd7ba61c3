"""While a program looks up the new name of a directory that another mount has moved into a watched one, `getcwd` in it shows no name that never was."""
import contextlib
import ctypes
import os
import subprocess
import sys
import time

IN_CREATE = 0x100

MOVER = """
import os, sys
here, there = sys.argv[1:]
for old, new in [("left", "right"), ("right", "left")] * 25:
    os.rename(f"{there}/{old}/work", f"{there}/{new}/work")
    os.stat(f"{here}/{new}/work")
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "left/work").mkdir(parents=True)
    (a / "right").mkdir()
    libc = ctypes.CDLL(None)
    events = libc.inotify_init()
    for parent in "left", "right":
        libc.inotify_add_watch(events, bytes(a / parent), IN_CREATE)
    time.sleep(2)
    os.chdir(a / "left/work")
    mover, names = subprocess.Popen([sys.executable, "-c", MOVER, a, b], cwd="/"), set()
    while mover.poll() is None:
        with contextlib.suppress(FileNotFoundError):
            names.add(os.path.basename(os.getcwd()))
    rig.expect(names <= {"work"}, f"getcwd showed {len(names - {'work'})} other names")
