"""A program that changes a file's mode between two writes of a rewrite shows other mounts the first part alone.

Cause: the call cannot be told from that of `cp -p`, which comes after the last write and must not describe the old bytes. So it commits.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"first half")
    os.fchmod(file, 0o600)
    seen = (b / "file").read_bytes()
    rig.expect(seen == b"old", f"another mount reads {seen}")
