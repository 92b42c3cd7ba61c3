"""Stores through a mapping move the file's time even if they leave every byte as it was, so `make` does not find such an output stale for ever."""
import mmap
import os


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"same")
    os.utime(a / "file", (1, 1))
    with open(a / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[:] = b"same"
        pages.flush()
    rig.expect((b / "file").stat().st_mtime > 1, "the file has kept its old time")
