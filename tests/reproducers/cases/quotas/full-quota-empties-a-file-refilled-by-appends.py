"""On a volume that a crash has left over its quota, a file can be rewritten with O_TRUNC and O_APPEND, with as many bytes as it held."""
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
