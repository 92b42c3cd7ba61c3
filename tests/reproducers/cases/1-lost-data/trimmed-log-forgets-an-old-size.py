"""A program that seeks to the end of a log and writes replaces part of a closed record that has moved there, if the log's last bytes have been cut off in between, before the move or after it.

The control leaves the truncation out, and its write is refused.
Cause: any truncation voids all the sizes that a mount has shown (`catch_up` and `forget_if_truncated` in `fs/src/old_ends.rs`, and `lineage::forget_moves`), even those below the cut.
Possible fix: mark the extents that have moved, and keep the sizes that a truncation has left inside the file.
"""
import contextlib
import os

START, RECORD, TORN = b"start\n", b"a long record\n", b"half"


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "abc"]
    for name in "control", "before", "after":
        a, b, c = (mount / name for mount in mounts)
        a.write_bytes(START)
        job = os.open(a, os.O_WRONLY)
        os.pwrite(job, b"early\n", len(START))
        with open(b, "ab") as log:
            log.write(RECORD)
        late = os.open(c, os.O_WRONLY)
        os.lseek(late, 0, os.SEEK_END)
        with open(b, "ab") as log:
            log.write(b"another\n" + TORN)
        if name == "before":
            os.truncate(c, c.stat().st_size - len(TORN))
        with contextlib.suppress(OSError):
            os.close(job)
        if name == "after":
            os.truncate(b, b.stat().st_size - len(TORN))
        with contextlib.suppress(OSError):
            os.write(late, b"XX")
        with contextlib.suppress(OSError):
            os.close(late)
        rig.expect(RECORD in b.read_bytes(), f"{name}: the log is {b.read_bytes()}")
