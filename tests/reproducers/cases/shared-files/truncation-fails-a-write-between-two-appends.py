"""A write at a file's end is saved, even if one mount appends just before and after it, and a third then closes an earlier `O_TRUNC`. The control has no `O_TRUNC`."""
import os


def run(rig):
    rig.start(latency="5")
    points = [rig.mount(name) for name in "abc"]

    def is_saved(name, flags):
        a, b, c = (point / name for point in points)
        a.write_bytes(b"")
        truncater = os.open(a, os.O_WRONLY | flags)
        with open(b, "ab") as log:
            log.write(b"first\n")
        writer = os.open(c, os.O_WRONLY)
        os.pwrite(writer, b"written\n", os.fstat(writer).st_size)
        with open(b, "ab") as log:
            log.write(b"second\n")
        os.close(truncater)
        try:
            os.close(writer)
        except OSError:
            return False
        return a.read_bytes() == b"first\nwritten\nsecond\n"

    if is_saved("control", 0):  # A stall can fail that too.
        rig.expect(is_saved("log", os.O_TRUNC), "the write between two appends was not saved")
