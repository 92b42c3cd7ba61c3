"""A program that grants a permission between two writes of a rewrite shows other mounts the first part alone.

Cause: up to there its calls are those of attributes-overtake-their-bytes, where the old bytes must not get the new mode. So the call commits.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").touch(0o600)
    (a / "file").write_bytes(b"old")
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"first half")
    os.fchmod(file, 0o644)
    seen = (b / "file").read_bytes()
    rig.expect(seen == b"old", f"another mount reads {seen}")
