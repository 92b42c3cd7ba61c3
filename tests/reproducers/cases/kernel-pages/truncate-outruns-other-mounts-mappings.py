"""Once `truncate` has returned, mappings and `sendfile` on another mount go by the new size, as they do after a close.

Two mounts that truncate a file which both have open do not hold each other up.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"old")
    reader, sink = os.open(b / "file", os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    for size in 20000, 2, 9000, 1, 30000:
        os.truncate(a / "file", size)
        sent = os.sendfile(sink, reader, 0, 1 << 16)
        rig.expect(sent == size, f"sendfile found {sent} bytes in a file that had been truncated to {size}")

    def truncate(mount, first):
        with open(mount / "file", "rb"):
            for size in range(first, 60, 2):
                os.truncate(mount / "file", size)

    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        list(pool.map(truncate, (a, b), (0, 1)))
    rig.expect(time.monotonic() - began < 15, f"60 truncations took {time.monotonic() - began:.0f} s")
