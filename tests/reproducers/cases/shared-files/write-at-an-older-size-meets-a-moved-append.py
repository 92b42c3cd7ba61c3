"""A program that seeks to the end of a log and writes replaces no part of a closed record, though a third mount closes an earlier write meanwhile.

That holds even if the log grew once more before that close, if the size came from `stat` before the `open`, or if only the program's second write reaches the record.
"""
import contextlib
import os
import time

START, RECORD = b"start\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) for name in "abc")

    def append(name, record):
        with open(b / name, "ab") as log:
            log.write(record)

    for name in "plain", "grown", "stat", "second-write":
        (a / name).write_bytes(START)
        job = os.open(a / name, os.O_WRONLY)
        os.pwrite(job, b"e" * (len(RECORD) + 2 if name == "second-write" else 6), len(START))
        append(name, RECORD)
        if name == "stat":
            size = (c / name).stat().st_size
        else:
            late = os.open(c / name, os.O_RDWR)
            size = os.lseek(late, 0, os.SEEK_END)
        if name == "grown":
            append(name, b"another\n")
            time.sleep(0.2)
        with contextlib.suppress(OSError):
            os.close(job)
        if name == "stat":
            late = os.open(c / name, os.O_RDWR)
        with contextlib.suppress(OSError):
            os.pwrite(late, b"XX", size), os.pwrite(late, b"YY", size + 2)
        with contextlib.suppress(OSError):
            os.close(late)
        log = (b / name).read_bytes()
        rig.expect(RECORD in log, f"{name}: the log is {log}")
