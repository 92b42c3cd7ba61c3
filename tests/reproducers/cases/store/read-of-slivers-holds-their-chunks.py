"""A read of the slivers of many large chunks does not keep all those chunks in memory at once."""
import os
from pathlib import Path

CHUNKS, CHUNK = 1000, b"x" * (1 << 20)


def peak_mb(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a")
    with open(a / "file", "wb", buffering=0) as file:
        for start in range(CHUNKS):
            os.pwrite(file.fileno(), CHUNK, start)
            os.fsync(file)
    b = rig.mount("b")
    before = peak_mb(rig.pids["b"])
    file = os.open(b / "file", os.O_RDONLY | os.O_DIRECT)
    for _ in range(3):
        # A read that has had to wait for its lease goes on as a task, which yields now and then.
        os.utime(a / "file")
        rig.expect(os.pread(file, CHUNKS, 0) == CHUNK[:CHUNKS], "the read gave other bytes")
    grown = peak_mb(rig.pids["b"]) - before
    rig.expect(grown < 400, f"a read of {CHUNKS} bytes took {grown} MiB of the daemon's memory")
