"""`make` sees a swap of a link, though a lookup of a directory that another mount had moved needed that rename's locks, and the mount then stalled.

Such a rename cannot wait for the store, and so hands its change to the steward.
"""
import contextlib
import os
import subprocess
import threading
import time


def run(rig, is_steward=False):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or method != "PUT" or "/log/" not in path else None)
    if is_steward:
        here, there = rig.mount("here", env=held), rig.mount("there")
    else:
        there, here = rig.mount("there"), rig.mount("here", env=held)
    for directory in "left/work", "right":
        (there / directory).mkdir(parents=True)
    os.open(here / "left/work", os.O_RDONLY)
    (there / "left/work").rename(there / "right/work")
    for version in "12":
        (here / "top" / version).mkdir(parents=True)
        (here / "top" / version / "in").write_text(version)
    os.symlink("1", here / "top/src"), os.symlink("2", here / "next")
    (here / "top/Makefile").write_text("out: src/in\n\tcp $< $@\n")
    may_store.clear()
    swap = threading.Thread(target=os.rename, args=[here / "next", here / "top/src"])
    right = os.open(here / "right", os.O_RDONLY)
    swap.start(), time.sleep(0.5)
    os.stat("work", dir_fd=right)
    swap.join(3)
    if swap.is_alive():
        may_store.set()
        swap.join()
    rig.pause("here")
    subprocess.run(["make", "-sC", there / "top"], check=True)
    may_store.set()
    rig.resume("here")
    with contextlib.suppress(OSError):
        (here / "top/afterwards").write_text("")
    subprocess.run(["make", "-sC", there / "top"], check=True)
    source, built = ((there / "top" / file).read_text() for file in ("src/in", "out"))
    rig.expect(built == source, f"make leaves version {built} in the output of version {source}")
