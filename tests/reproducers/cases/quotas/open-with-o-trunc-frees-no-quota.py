"""A file that is opened with O_TRUNC frees no room under a quota while it stays open.

That room is promised to the rewrite, as rewrite-finds-its-room-taken requires (journal/bugs/rewrite-finds-its-room-taken.md).
"""
import time


def run(rig):
    rig.start("--quota", "10MiB", latency="5")
    a = rig.mount("a")
    (a / "log").write_bytes(bytes(9 << 20))
    with open(a / "log", "wb"):
        time.sleep(2)
        try:
            (a / "other").write_bytes(bytes(5 << 20))
        except OSError as error:
            rig.expect(False, f"2 s after O_TRUNC emptied the only file: {error.strerror}")
