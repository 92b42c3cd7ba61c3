"""Another mount's earlier write does not cut a closed append in two, even if a third mount's commit has moved the start of one of its chunks to where that write goes."""
import contextlib
import os

MIB = 1 << 20
RECORD = b"r" * (MIB + 10)


def run(rig):
    rig.start(latency="5")
    a, b, c = (rig.mount(name) / "log" for name in "abc")
    a.write_bytes(b"")
    mover, writer = os.open(c, os.O_WRONLY), os.open(b, os.O_WRONLY)
    os.pwrite(mover, b"0123456789", 0)
    with open(a, "ab", 0) as log:
        assert log.write(RECORD) == len(RECORD)
    os.pwrite(writer, b"late", len(RECORD))
    os.close(mover)
    with contextlib.suppress(OSError):
        os.close(writer)
    rig.expect(RECORD in a.read_bytes(), "a closed append was split")
