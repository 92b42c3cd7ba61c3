"""`command > FILE` fails with EDQUOT and leaves FILE short, though it writes no more than FILE held, if another program takes the room meanwhile.

The shell commits the truncation, which must free the room at once. To let the rewrite have that room as well would give it out twice, as often
as a user likes. So the rewrite has only a leeway of a thousandth of the quota, or 1 MiB (journal/bugs/full-quota-empties-a-rewritten-file.md).
"""
import contextlib
import os

SIZE = 8 << 20


def run(rig):
    rig.start("--quota", "10MiB", latency="5")
    a = rig.mount("a")
    (a / "file").write_bytes(bytes(SIZE))
    try:
        with open(a / "file", "wb") as file:
            os.close(os.dup(file.fileno()))
            with contextlib.suppress(OSError):
                (a / "other").write_bytes(bytes(SIZE))
            file.write(bytes(SIZE))
    except OSError as error:
        rig.expect(False, f"a rewrite of the same size failed: {error.strerror}")
