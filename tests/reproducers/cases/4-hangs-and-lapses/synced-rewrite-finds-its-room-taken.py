"""A program that truncates a file and syncs it gets EDQUOT for a rewrite of the same size, if another has taken the room meanwhile.

A synced truncation frees its room for good, as quota-evaded-by-ratcheting-rewrites requires (journal/bugs/synced-truncation-leaves-a-file-empty.md).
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
            os.fsync(file.fileno())
            with contextlib.suppress(OSError):
                (a / "other").write_bytes(bytes(SIZE))
            file.write(bytes(SIZE))
    except OSError as error:
        rig.expect(False, f"a rewrite of the same size failed: {error.strerror}")
