"""A line that is appended to an open log during an outage of over 40 s is committed once the store is back, though its program makes no other call."""
import os
import time

OUTAGE = 43


def run(rig):
    rig.start(latency="5")
    reader, writer = rig.mount("reader"), rig.mount("writer")
    log = os.open(writer / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(log, b"first\n"), os.fsync(log)
    rig.control(down=True)
    time.sleep(1)
    os.write(log, b"second\n")
    time.sleep(OUTAGE)
    rig.control(down=False)
    (writer / "other").write_text("the mount works again")
    deadline = time.monotonic() + 6
    while (reader / "log").read_bytes() == b"first\n" and time.monotonic() < deadline:
        time.sleep(0.1)
    time.sleep(2)
    rig.kill("writer")
    rig.expect((reader / "log").read_bytes() == b"first\nsecond\n", "the line was never committed, and a later crash lost it")
