"""A mount that is cut off for a few seconds, just as it writes stores back, does not lapse when another mount changes the file meanwhile."""
import os
import threading
import time

from storers import Storer


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * 8192)
    storer = Storer(b / "file")
    storer.do("pages[:1] = b'x'; pages.flush()")  # The mount now has every lease that the next write-back needs.
    storer.do("pages[1:2] = b'y'")
    rig.cut("b")
    (healing := threading.Timer(5, rig.heal, ["b"])).start()
    storer.begin("pages.flush()")
    time.sleep(0.2)
    os.link(a / "file", a / "link")  # This reads the file's marks.
    healing.join()
    rig.expect(storer.has_succeeded(), "the msync failed")
    rig.expect("has lapsed" not in rig.log("b"), "the mount lapsed")
    rig.expect((a / "file").read_bytes()[:2] == b"xy", "a store is missing")
