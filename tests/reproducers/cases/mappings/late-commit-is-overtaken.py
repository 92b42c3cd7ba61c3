"""The stores of a closed file's last unmapping are seen on a mount that has the file open already, or that has only just joined.

Nobody waits for a mapping that is still there, nor for long if its mount has died. What was unmapped before that death is saved.
"""
import os
import time

from late_mappings import SIZE, store


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    for name in "open", "joined", "mapped", "unmapped":
        (a / name).write_bytes(b"o" * SIZE)

    with open(b / "open", "rb", 0) as file:
        unmap = store(a / "open", is_written_back=False)
        assert file.read(1) == b"o"
        unmap()
        rig.expect(os.pread(file.fileno(), 1, 0) == b"n", "a descriptor that was open read the old bytes")

    unmap = store(a / "joined", is_written_back=False)
    c = rig.mount("c")
    assert (c / "joined").read_bytes()[:1] == b"o"
    unmap()
    rig.expect((c / "joined").read_bytes()[:1] == b"n", "a mount that had just joined read the old bytes")

    store(a / "mapped", is_written_back=False)
    store(a / "unmapped", is_written_back=False)()
    rig.kill("a")
    began = time.monotonic()
    assert (b / "mapped").read_bytes()[:1] == b"o"
    rig.expect((b / "unmapped").read_bytes()[:1] == b"n", "a crash lost stores that had been unmapped")
    rig.expect(time.monotonic() - began < 10, "a read waited for a dead mount's commit")
