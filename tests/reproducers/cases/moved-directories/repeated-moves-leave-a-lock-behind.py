"""A directory's lock must keep its one holder while another mount keeps moving it, some programs work inside it and others open its new name. None of their calls may fail."""
import fcntl
import os
import subprocess
import sys
import time

LOOPS = ["while True: os.stat('.')", "while True: os.stat('..')",
         *[f"while True:\n try: os.close(os.open(sys.argv[1] + '/{parent}/work', os.O_RDONLY))\n except FileNotFoundError: pass"
           for parent in ("left", "right")]]


def is_locked(path):
    directory = os.open(path, os.O_RDONLY)
    try:
        return fcntl.flock(directory, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(directory)


def race(rig, here, there):
    (here / "left/work").mkdir(parents=True)
    (here / "right").mkdir()
    fcntl.flock(os.open(here / "left/work", os.O_RDONLY), fcntl.LOCK_EX)
    others = [subprocess.Popen([sys.executable, "-c", f"import os, sys\n{loop}", here], cwd=here / "left/work") for loop in LOOPS]
    old, new, end, moves = "left", "right", time.monotonic() + 5, 0
    while time.monotonic() < end:
        (there / old / "work").rename(there / new / "work")
        is_refused = is_locked(here / new / "work")
        old, new, moves = new, old, moves + 1
        if not rig.expect(is_refused, f"{here.name}: the lock had two holders after {moves} moves"):
            break
    rig.expect(all(process.poll() is None for process in others), f"{here.name}: a call failed")
    for process in others:
        process.kill()


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    race(rig, a / "seen", b / "seen")
    race(rig, rig.mount("untraced", prefix=rig.without_tracing()) / "untraced", b / "untraced")
