"""A write at the size that `lseek` has just given replaces no part of another mount's closed append, even if a third mount closes an earlier write between the two calls."""
import contextlib
import os

START, RECORD = b"start\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) for name in "abc")
    (a / "log").write_bytes(START)
    job = os.open(a / "log", os.O_WRONLY)
    os.pwrite(job, b"early\n", len(START))
    with open(b / "log", "ab") as log:
        log.write(RECORD)
    late = os.open(c / "log", os.O_WRONLY)
    os.lseek(late, 0, os.SEEK_END)
    for call in lambda: os.close(job), lambda: os.write(late, b"XX"), lambda: os.close(late):
        with contextlib.suppress(OSError):
            call()
    log = (b / "log").read_bytes()
    rig.expect(RECORD in log, f"the log is {log}")
