"""A directory that a stalled mount puts in place again keeps its files' times, so that `make` still builds an output that is older than its source.

Another mount has only read the old tree's output meanwhile. Dating its namesake afresh would make that look up to date
(journal/bugs/make-misses-old-times-put-in-place.md).
With deferred closes such a rename returns before it is stored.
"""
import os
import subprocess
import threading

from rig import sh


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    reader, mover = rig.mount("reader"), rig.mount("mover", "--async-close", env=held)
    for tree in "tree", "next":
        (mover / tree).mkdir()
        (mover / tree / "Makefile").write_text("out: in\n\tcp $< $@\n")
        (mover / tree / "out").write_text("old")
        (mover / tree / "in").write_text(tree)
    sh("sync", mover)
    may_store.clear()
    os.rename(mover / "tree", mover / "last"), os.rename(mover / "next", mover / "tree")
    rig.pause("mover")
    (reader / "tree/out").read_text()
    may_store.set()
    rig.resume("mover")
    (mover / "afterwards").write_text("It has not lapsed.")
    subprocess.run(["make", "-sC", reader / "tree"], check=True)
    rig.expect((reader / "tree/out").read_text() == "next", "make has left an output that was older than its source")
