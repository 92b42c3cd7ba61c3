"""Programs on two untraced mounts append to one file and set its time. Neither mount's commit waits for the other's, so neither loses its token."""
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start(latency="2")
    mounts = [rig.mount(name, prefix=rig.without_tracing()) for name in "ab"]
    (mounts[0] / "log").write_bytes(b"old")
    end = time.monotonic() + 20

    def append(mount):
        descriptor, count = os.open(mount / "log", os.O_WRONLY | os.O_APPEND), 0
        while time.monotonic() < end and not rig.findings:
            for call in lambda: os.write(descriptor, b"n" * 5000), lambda: os.utime(descriptor, (1, time.time())):
                began = time.monotonic()
                call()
                rig.expect(time.monotonic() - began < 4, f"a call took {time.monotonic() - began:.0f} s")
                time.sleep(random.random() * 0.02)
            count += 5000
        os.close(descriptor)
        return count

    with ThreadPoolExecutor() as pool:
        written = sum(pool.map(append, mounts * 2))
    rig.expect((mounts[0] / "log").read_bytes() == b"old" + b"n" * written, "appends were lost")
    rig.expect(all("has lost its token" not in rig.log(name) for name in "ab"), "a mount lost its token")
