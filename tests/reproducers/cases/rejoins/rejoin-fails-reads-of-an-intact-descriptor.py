"""After a rejoin, reads through an old descriptor of a fully synced file give EIO, until an fsync resumes it.

Kind: broken-promise
Needs: one ordinary fault (a pause of 36 s, with --rejoin)
Promise: 77: an old descriptor works if its file lost nothing.
Cause: fs/src/read.rs, plan, refuses a handle that has written in an earlier life, and fuse/src/dispatch/rejoined.rs, file_used_by, does not resume one for a READ. Only read.
Fix: Resume before every use of a handle. The source of copy_file_range and page faults seem to have the same gap.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import time


def run(rig):
    rig.start()
    steward, a = rig.mount("s"), rig.mount("a", "--rejoin")
    file = os.open(a / "f", os.O_RDWR | os.O_CREAT)
    os.write(file, b"hello"), os.fsync(file)
    time.sleep(2)
    rig.pause("a")
    end = time.monotonic() + (5 if os.environ.get("CONTROL") == "1" else 36)
    while time.monotonic() < end:
        (steward / "x").write_text("x"), time.sleep(1)
    rig.resume("a")
    time.sleep(4)
    (a / "new").write_text("the mount writes again")
    for _ in range(3):
        try:
            assert os.pread(file, 5, 0) == b"hello"
        except OSError as error:
            rig.expect(False, f"after the rejoin, a read of a synced file gave: {error.strerror}")
    os.fsync(file)  # This shows that the file has lost nothing.
    assert os.pread(file, 5, 0) == b"hello"
    print("works after an fsync")
