"""An fsync on a healthy mount waits for a stalled mapper, and for a healthy one whose stores wait for that one too. Then it succeeds."""
import os
import threading
import time

from storers import Storer


def run(rig):
    rig.start(latency="5")
    steward, stalled, healthy = rig.mount("steward"), rig.mount("stalled"), rig.mount("healthy")
    (steward / "file").write_bytes(b"." * 4096)
    Storer(stalled / "file").do("pages[:1] = b'x'; os.pread(file, 1, 0)")  # The read has the page written back.
    rig.pause("stalled")
    os.chmod(steward / "file", 0o600)  # This has the mount suspended.
    time.sleep(1)
    Storer(healthy / "file").do("pages[100:101] = b'y'")
    (resumption := threading.Timer(9, rig.resume, ["stalled"])).start()
    try:
        os.fsync(os.open(steward / "file", os.O_RDONLY))
    except OSError as error:
        rig.expect(False, f"the fsync gave {error.strerror}")
    resumption.join()
    rig.expect((steward / "file").read_bytes()[0:101:100] == b"xy", "a store is missing")
