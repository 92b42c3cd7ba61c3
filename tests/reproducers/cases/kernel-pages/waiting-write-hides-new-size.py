"""Back from a stall, a sendfile sends all that another mount has saved meanwhile, even while a longer write here still waits for the file."""
import os
import threading
import time

OLD, NEW, OWN = b"old", b"old and longer", b"w" * 100


def send(file):
    sent = os.memfd_create("sent")
    return os.pread(sent, os.sendfile(sent, file, 0, 1000), 0)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(OLD)
    writing, reading = os.open(b / "file", os.O_WRONLY), os.open(b / "file", os.O_RDONLY)
    assert send(reading) == OLD
    writer = threading.Thread(target=os.pwrite, args=(writing, OWN, len(NEW)))
    with open(a / "file", "wb") as rewrite:  # which keeps the other write waiting for a second
        writer.start()
        time.sleep(.3)
        rig.pause("b")
        rewrite.write(NEW)
    with open(a / "file", "wb") as rewrite:
        threading.Timer(.1, rig.resume, ["b"]).start()
        for when in "first", "later":
            rig.expect((sent := send(reading)) != OLD, f"the {when} sendfile stopped at the old size, with {sent}")
            time.sleep(.2)
        rewrite.write(NEW)
    writer.join()
    rig.expect((sent := send(reading)) == NEW + OWN, f"after the write, sendfile sent {sent}")
