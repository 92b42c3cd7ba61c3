"""Another mount's earlier write leaves a closed append of 2 MiB whole, even if the file had exactly 1 MiB and has been emptied since.

That write is refused, as it is in the control, whose old size is one byte less.
"""
import contextlib
import os

RECORD = b"r" * (2 << 20)


def is_whole(a, b, name, size):
    (a / name).write_bytes(b"o" * size)
    writer = os.open(b / name, os.O_WRONLY)
    os.pwrite(writer, b"late", size)
    os.truncate(a / name, 0)
    with open(a / name, "ab", 0) as log:
        assert log.write(RECORD) == len(RECORD)
    with contextlib.suppress(OSError):
        os.close(writer)
    return RECORD in (a / name).read_bytes()


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    assert is_whole(a, b, "control", (1 << 20) - 1), "the control failed"
    rig.expect(is_whole(a, b, "log", 1 << 20), "a closed append was split")
