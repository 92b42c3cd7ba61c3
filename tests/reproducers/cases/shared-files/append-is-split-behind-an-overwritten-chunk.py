"""Another mount's earlier write cuts a closed append of 2 MiB in two, if a write has replaced exactly its first MiB.

What is left begins with a whole chunk, which `Merge::of` takes for the start of a record and moves by itself. A chunk could say that it continues another.
In the control one byte less is replaced, and the earlier write is refused.
"""
import contextlib
import os

MIB = 1 << 20


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")

    def stays_whole(name, replaced):
        (a / name).write_bytes(b"")
        earlier = os.open(b / name, os.O_WRONLY)
        os.pwrite(earlier, b"early", MIB + 10)
        with open(a / name, "ab", 0) as log:
            assert log.write(b"r" * 2 * MIB) == 2 * MIB
        with open(a / name, "r+b", 0) as log:
            assert log.write(b"H" * replaced) == replaced
        with contextlib.suppress(OSError):
            os.close(earlier)
        return b"Hr" in (data := (a / name).read_bytes()) and b"r" * (2 * MIB - replaced) in data

    assert stays_whole("control", MIB - 1), "the control failed"
    rig.expect(stays_whole("log", MIB), "a closed append was split")
