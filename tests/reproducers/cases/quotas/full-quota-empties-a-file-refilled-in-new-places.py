"""On a volume that a crash has left over its quota, a rewrite that begins with O_TRUNC can put as many bytes as the file held anywhere.

That includes appends that are synced half-way, and a copy whose holes are in other places.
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
    for flags, hole in (os.O_APPEND, 0), (0, 3 * SIZE):
        try:
            with open(os.open(path, os.O_WRONLY | os.O_TRUNC | flags), "wb") as file:
                file.seek(hole)
                file.write(b"n" * (SIZE // 2))
                os.fsync(file)
                file.write(b"n" * (SIZE // 2))
        except OSError as error:
            rig.expect(False, f"the rewrite gave: {error.strerror}")
        rig.expect(path.read_bytes() == bytes(hole) + b"n" * SIZE, f"the file is left with {path.stat().st_size} bytes")
