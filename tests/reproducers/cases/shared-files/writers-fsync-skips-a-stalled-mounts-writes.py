"""An fsync on a mount that has itself written to a file waits for the uncommitted writes of a mount that is stalled just then."""
import os
import threading


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_text("old old")
    os.write(os.open(a / "file", os.O_WRONLY), b"new")
    rig.pause("a")
    threading.Timer(10, rig.resume, ["a"]).start()
    file = os.open(b / "file", os.O_WRONLY)
    os.pwrite(file, b"own", 4)
    os.fsync(file)
    found = (b / "file").read_text()
    rig.expect(found == "new own", f"the file holds {found!r}")
