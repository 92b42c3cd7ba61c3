"""A file that is opened with O_TRUNC, and then stays open, frees no room under a quota until its next commit.

Other mounts must go on seeing its old bytes until then, so those are still stored and can be read. To give their room away as well would let
a user keep any amount of data. No way is known to have all three (journal/bugs/truncation-frees-no-quota-until-close.md).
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
