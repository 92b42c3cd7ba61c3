"""If a mount cannot reach the steward when a closed file is unmapped, `munmap` returns and another mount reads the old bytes.

Kind: wrong-answer
Cause: that mount can commit nothing, and `munmap` can report no error.
Fix: have other mounts' reads wait for a suspended mapper, as their writes do.
The control is not cut off.
"""
from late_mappings import SIZE, first_byte, store


def run(rig):
    rig.start()
    b, a = rig.mount("b"), rig.mount("a")
    for name in "control", "cut":
        (a / name).write_bytes(b"o" * SIZE)
        unmap = store(a / name, is_written_back=False)
        first_byte(b / name)
        if name == "cut":
            rig.cut("a", store=False)
        unmap()
        is_fresh = first_byte(b / name) == b"n"
        assert name != "control" or is_fresh, "the control failed"
        rig.expect(is_fresh, "another mount read the old bytes after the unmapping")
