"""On a volume that a crash has left over its quota, a rewrite that appends can get EDQUOT and leave the file cut short.

Near twice the limit a write must lie in the file's first bytes or over its old data, since two mounts could otherwise double it
again and again (journal/bugs/full-quota-empties-a-rewritten-sparse-file.md).
"""
import os

SIZE = 8 << 20


def run(rig):
    rig.start("--quota", str(SIZE), latency="5")
    a = rig.mount("a")
    (a / "file").write_bytes(bytes(SIZE))
    os.ftruncate(os.open(a / "file", os.O_WRONLY), 0)
    (a / "other").write_bytes(bytes(SIZE))
    rig.kill("a")

    path = rig.mount("b") / "file"
    assert path.stat().st_size == SIZE
    try:
        with open(os.open(path, os.O_WRONLY | os.O_TRUNC | os.O_APPEND), "ab") as file:
            file.write(b"n" * SIZE)
    except OSError as error:
        rig.expect(False, f"the rewrite gave: {error.strerror}")
    rig.expect(path.read_bytes() == b"n" * SIZE, f"the file is left with {path.stat().st_size} bytes")
