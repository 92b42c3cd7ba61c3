"""A permission that a program grants after a write of a rewrite never applies to the file's old bytes, even if it sets no time.

The calls are those of writers-widening-chmod-publishes-half-a-rewrite, which asks for the old bytes there. This one protects data, and so wins.
"""
import os


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").touch(0o600)
    (a / "file").write_bytes(b"private")
    file = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    os.write(file, b"public")
    os.fchmod(file, 0o644)
    rig.expect((b / "file").stat().st_mode & 0o777 == 0o644, "another mount has the old mode after the call has returned")
    rig.expect((b / "file").read_bytes() != b"private", "another mount has the old bytes under the new mode")
