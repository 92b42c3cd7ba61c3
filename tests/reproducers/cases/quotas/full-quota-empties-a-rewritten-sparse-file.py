"""A file with a hole can be rewritten from its start, with as many bytes as it held, on a volume that a crash has left over its quota."""
import os

SIZE = 8 << 20


def run(rig):
    rig.start("--quota", str(SIZE), latency="5")
    a = rig.mount("a")
    with open(a / "sparse", "wb") as file:
        file.seek(4096)
        file.write(bytes(SIZE))
    os.ftruncate(os.open(a / "sparse", os.O_WRONLY), 0)
    (a / "other").write_bytes(bytes(SIZE))
    rig.kill("a")

    path = rig.mount("b") / "sparse"
    assert path.stat().st_size == 4096 + SIZE
    try:
        path.write_bytes(b"n" * SIZE)
    except OSError as error:
        rig.expect(False, f"the rewrite gave: {error.strerror}")
    rig.expect(path.read_bytes() == b"n" * SIZE, f"the file is left with {path.stat().st_size} bytes")
