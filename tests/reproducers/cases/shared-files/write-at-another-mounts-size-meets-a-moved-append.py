"""A write at a size that was shown on another mount replaces no part of a closed record, even if a third mount closes an earlier write meanwhile."""
import contextlib
import os

START, RECORD = b"start\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) / "log" for name in "abc")
    a.write_bytes(START)
    job = os.open(a, os.O_WRONLY)
    os.pwrite(job, b"early\n", len(START))
    with open(b, "ab") as log:
        log.write(RECORD)
    size = b.stat().st_size
    with contextlib.suppress(OSError):
        os.close(job)
    with contextlib.suppress(OSError), open(c, "r+b", 0) as log:
        os.pwrite(log.fileno(), b"XX", size)
    rig.expect(RECORD in b.read_bytes(), f"the log is {b.read_bytes()}")
