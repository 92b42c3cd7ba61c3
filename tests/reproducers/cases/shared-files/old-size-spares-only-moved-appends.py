"""A write at a size that a move has overtaken fails, however often it is tried, and whoever has seen the new size meanwhile.

Every other write over appended bytes succeeds: with no move, through a later descriptor, or after a read of that place.
"""
import os

START, EARLY, RECORD = b"start\n", b"early\n", b"a long record\n"


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) / "log" for name in "abc")

    def append():
        with open(b, "ab") as log:
            log.write(RECORD)

    def writes(file, offset):
        try:
            return os.pwrite(file, b"XX", offset) == 2
        except OSError:
            return False

    a.write_bytes(START)
    late, reader = os.open(c, os.O_RDWR), os.open(c, os.O_RDWR)
    job = os.open(a, os.O_WRONLY)
    os.pwrite(job, EARLY, len(START))
    append()
    size = os.fstat(late).st_size
    os.close(job)
    rig.expect(c.read_bytes() == START + EARLY + RECORD, "the record has not moved")
    rig.expect(not writes(late, size) and not writes(late, size), "a write at the old size replaced the record")
    rig.expect(writes(os.open(c, os.O_WRONLY), size), "a later descriptor cannot write there")
    os.pread(reader, 2, size)
    rig.expect(writes(reader, size), "a descriptor that has read there cannot write there")
    os.fsync(reader)

    size = os.fstat(late).st_size
    append()
    with open(a, "r+b") as log:
        log.write(b"header")
    rig.expect(writes(late, size), "a record that has not moved cannot be overwritten")
    os.close(late)
