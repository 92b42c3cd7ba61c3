"""A program under `ulimit -f` appends to a log that another mount keeps small by truncating it. Once all that it has ever written reaches the limit, a record is cut in half, though the log is far below it.

Kind: wrong-answer
Needs: plain use
Promise: 26, "no `O_APPEND` write is lost, split, repeated or overlapped", and 25.
Cause: the kernel applies RLIMIT_FSIZE at the end that it knows. Another mount's truncation is told only to kernels that have the file open for
reading, so for a write-only log that end only grows. Only read.
Fix: have the kernel's size corrected after a truncation for files that are open for appending too, or when an append's offset lies beyond the true end.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import resource
import time

RECORD = b"x" * 999 + b"\n"


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    log = os.open(a / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_500, resource.RLIM_INFINITY))
    for turn in range(4):
        for _ in range(40):
            written = os.write(log, RECORD)
            if not rig.expect(written == len(RECORD), f"after {turn} rotations, an append to a log of under 40,000 bytes was cut to {written} by a limit of 100,500"):
                return
        os.fsync(log)
        os.truncate((a if os.environ.get("CONTROL") else b) / "log", 0)
        time.sleep(1)
