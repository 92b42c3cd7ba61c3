"""A program that takes permissions away from a file between two writes of a rewrite does not show other mounts the first part alone.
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
