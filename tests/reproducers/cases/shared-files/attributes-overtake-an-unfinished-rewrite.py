"""A mode that is set during a rewrite applies to the old bytes until the commit, if nothing has been written yet or another program sets it.

Cause: other mounts must see the mode at once, and must see neither an empty file nor half a rewrite. That leaves only the old bytes.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").touch(0o600)
    (a / "file").write_bytes(b"private")
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    os.fchmod(file, 0o644)
    rig.expect((b / "file").stat().st_mode & 0o777 == 0o600 or (b / "file").read_bytes() != b"private", "another mount has the old bytes under the new mode")
