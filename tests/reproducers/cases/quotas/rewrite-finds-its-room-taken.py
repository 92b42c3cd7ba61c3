"""`command > FILE` succeeds if it writes no more than FILE held, even if another program takes the room meanwhile."""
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
