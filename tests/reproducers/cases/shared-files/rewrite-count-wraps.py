"""A rewrite that stays uncommitted while other mounts rewrite its file exactly 65,536 times still replaces the last of those whole.

A file's version counts rewrites in only 16 bits (crates/fs/src/lineage.rs).
"""
import os

TIMEOUT = 400


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")
    (b / "file").write_bytes(b"old")
    writer = os.open(a / "file", os.O_WRONLY | os.O_TRUNC)
    os.write(writer, b"mine")
    for _ in range(65535):
        os.truncate(b / "file", 0)
    (b / "file").write_bytes(b"a longer rewrite")
    os.close(writer)
    found = (b / "file").read_bytes()
    rig.expect(found == b"mine", f"the file is {found}")
