"""A program that seeks to the end of a log and writes replaces no closed record beside another mount's earlier write, even if the log's last bytes have been cut off in between, before that write's close or after it.

The control leaves the truncation out.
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
