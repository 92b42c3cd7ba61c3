"""A program that seeks to the end of a log and writes twice replaces no part of a closed record, even if a third mount closes an earlier write between the two writes."""
import contextlib
import os

START, RECORD = b"start\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) / "log" for name in "abc")
    a.write_bytes(START)
    job = os.open(a, os.O_WRONLY)
    os.pwrite(job, b"e" * (len(RECORD) + 2), len(START))
    with open(b, "ab") as log:
        log.write(RECORD)
    late = os.open(c, os.O_WRONLY)
    os.lseek(late, 0, os.SEEK_END), os.write(late, b"XX")
    with contextlib.suppress(OSError):
        os.close(job)
    with contextlib.suppress(OSError):
        os.write(late, b"YY")
    with contextlib.suppress(OSError):
        os.close(late)
    rig.expect(RECORD in b.read_bytes(), f"the log is {b.read_bytes()}")
