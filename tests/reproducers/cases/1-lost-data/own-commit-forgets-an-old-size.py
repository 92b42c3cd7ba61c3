"""A program that seeks to the end of a log and writes replaces part of a closed record that has moved there, if its mount has committed an append to that log in between.

The control leaves that append out, and its write is refused.
Cause: a commit clears the sizes that the file has shown (`shown_ends` in `fs/src/commit.rs`), though a later commit of another mount can still overtake them.
Possible fix: keep them, with the count of moves that the commit has left.
"""
import contextlib
import os

START, RECORD = b"start\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "abc"]
    for name in "control", "appended":
        a, b, c = (mount / name for mount in mounts)
        a.write_bytes(START)
        job = os.open(a, os.O_WRONLY)
        os.pwrite(job, b"early\n", len(START))
        with open(b, "ab") as log:
            log.write(RECORD)
        late = os.open(c, os.O_WRONLY)
        os.lseek(late, 0, os.SEEK_END)
        if name == "appended":
            with open(c, "ab") as log:
                log.write(b"another\n")
        with contextlib.suppress(OSError):
            os.close(job)
        with contextlib.suppress(OSError):
            os.write(late, b"XX")
        with contextlib.suppress(OSError):
            os.close(late)
        rig.expect(RECORD in b.read_bytes(), f"{name}: the log is {b.read_bytes()}")
