"""A program that seeks to the end of a log and writes replaces no closed record beside another mount's earlier write, even if its mount has committed an append to that log in between.

The control leaves that append out.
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
