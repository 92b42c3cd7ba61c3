"""On a volume that races have left with over twice its quota, a rewrite that skips holes gets EDQUOT, and leaves the file empty.

Cause: beside another mount's overwrite such a write doubles the file, and that must end somewhere.
Possible fix: let only one mount at a time write to a file on such a volume (journal/bugs/full-quota-empties-a-file-refilled-by-appends.md).
"""
import os

QUOTA, SIZE, HOLE = 4 << 20, 3 << 20, 1 << 20


def run(rig):
    rig.start("--quota", str(QUOTA), latency="5")
    a, b = rig.mount("a"), rig.mount("b")

    def copy(text):
        with open(b / "sparse", "wb") as file:
            file.seek(HOLE)
            file.write(text)

    copy(b"old")
    (a / "file").write_bytes(bytes(SIZE))
    for size in SIZE, 2 * SIZE:
        with open(b / "file", "wb") as rewrite, open(a / "file", "r+b") as overwrite:
            os.pwrite(rewrite.fileno(), bytes(size), size)
            os.pwrite(overwrite.fileno(), bytes(size), 0)
    assert (b / "file").stat().st_blocks * 512 > 2 * QUOTA
    try:
        copy(b"new")
    except OSError as error:
        rig.expect(False, f"the rewrite gave: {error.strerror}")
    rig.expect((b / "sparse").read_bytes() == bytes(HOLE) + b"new", "the file has lost its bytes")
