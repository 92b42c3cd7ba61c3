"""A write at a file's end replaces no part of another mount's closed append, even if the writer also overwrites some of that record, and a third mount then closes an earlier write.

In the control nothing is overwritten.
"""
import contextlib
import os


def run(rig):
    rig.start(latency="5")
    points = [rig.mount(name) for name in "abc"]

    def bytes_lost(name, patch):
        a, b, c = (point / name for point in points)
        a.write_bytes(b"")
        writer, mover = os.open(b, os.O_WRONLY), os.open(c, os.O_WRONLY)
        os.pwrite(mover, b"0123456789", 0)
        with open(a, "ab") as log:
            log.write(b"r" * 20)
        os.pwrite(writer, b"end", os.fstat(writer).st_size)
        os.pwrite(writer, patch, 12)
        for descriptor in mover, writer:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        return max(0, 20 - len(patch) - a.read_bytes().count(b"r"))

    assert not bytes_lost("control", b""), "the control failed"
    lost = bytes_lost("log", b"HHHH")
    rig.expect(not lost, f"a write at the end replaced {lost} bytes of a closed append")
