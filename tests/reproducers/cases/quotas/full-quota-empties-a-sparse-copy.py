"""On a volume that a crash has left over its quota, a file can be rewritten by a program that skips its holes, as `cp` does."""
import os

SIZE = 8 << 20


def run(rig):
    rig.start("--quota", str(SIZE), latency="5")
    a = rig.mount("a")
    with open(a / "sparse", "wb") as file:
        file.seek(SIZE)
        file.write(bytes(SIZE))
    os.ftruncate(os.open(a / "sparse", os.O_WRONLY), 0)
    (a / "other").write_bytes(bytes(SIZE))
    rig.kill("a")

    path = rig.mount("b") / "sparse"
    assert path.stat().st_size == 2 * SIZE
    try:
        with open(path, "wb") as file:
            file.seek(SIZE)
            file.write(b"n" * SIZE)
    except OSError as error:
        rig.expect(False, f"the rewrite gave: {error.strerror}")
    rig.expect(path.read_bytes() == bytes(SIZE) + b"n" * SIZE, f"the file is left with {path.stat().st_size} bytes")
