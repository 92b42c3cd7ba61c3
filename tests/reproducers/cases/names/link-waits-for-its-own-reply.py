"""Two mounts that read a file, and each write to it and `link` it at the same moment, do not wait for each other until an alert times out."""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

ROUNDS, STALL = 20, 1.5


def count_stalls(mount, together):
    writer, stalls = os.open(mount / "file", os.O_WRONLY), 0
    for index in range(ROUNDS):
        os.write(writer, b"x" * 100)
        together.wait(60)
        start = time.monotonic()
        os.link(mount / "file", mount / f"{mount.name}{index}")
        stalls += time.monotonic() - start > STALL
    return stalls


def run(rig):
    rig.start(latency="0")
    mounts = rig.mount("a"), rig.mount("b")
    (mounts[0] / "file").write_bytes(b".")
    for mount in mounts:
        os.read(os.open(mount / "file", os.O_RDONLY), 1)
    with ThreadPoolExecutor(2) as pool:
        stalls = max(pool.map(count_stalls, mounts, [threading.Barrier(2)] * 2))
    # One or two may be a busy machine's.
    rig.expect(stalls < 3, f"{stalls} of {ROUNDS} links took over {STALL} s")
