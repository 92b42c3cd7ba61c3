"""A record that its own mount has read stays where it is, even if a `fallocate` had given it its offset before that read."""
import contextlib
import os

RECORD = b"record\n"


def has_moved(a, b, name, change):
    (a / name).write_bytes(b"")
    writer, log = os.open(b / name, os.O_WRONLY), os.open(a / name, os.O_RDWR | os.O_APPEND)
    os.pwrite(writer, b"header\n", 0)
    os.write(log, RECORD)
    change(log)
    offset = os.pread(log, 100, 0).index(RECORD)
    os.close(log)
    with contextlib.suppress(OSError):
        os.close(writer)
    return (a / name).read_bytes().index(RECORD) != offset


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    assert not has_moved(a, b, "control", lambda log: None), "the control failed"
    rig.expect(not has_moved(a, b, "log", lambda log: os.posix_fallocate(log, 0, 20)), "a record moved after it had been read")
