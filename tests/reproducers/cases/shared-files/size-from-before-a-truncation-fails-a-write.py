"""An overwrite succeeds at a size that a `stat` showed amid other mounts' writes and appends, if the file has been emptied and refilled since.

The control leaves the `stat` out.
"""
import os

START, RECORD = b"start\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    mounts = [rig.mount(name) for name in "abc"]
    for name in "control", "looked-at":
        a, b, c = (mount / name for mount in mounts)
        a.write_bytes(START)
        job = os.open(a, os.O_WRONLY)
        os.pwrite(job, b"early\n", len(START))
        with open(b, "ab") as log:
            log.write(RECORD)
        if name == "looked-at":
            c.stat()
        os.close(job)
        b.write_bytes(b"")
        with open(b, "ab") as log:
            log.write(3 * RECORD)
        try:
            with open(c, "r+b", 0) as log:
                os.pwrite(log.fileno(), b"XX", len(START + RECORD))
        except OSError as error:
            rig.expect(False, f"{name}: the write gave: {error.strerror}")
