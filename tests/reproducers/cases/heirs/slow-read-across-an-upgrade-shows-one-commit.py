"""A `read` that is too slow for `tarn upgrade` to wait for still returns all of one commit, though its file changes meanwhile."""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

SIZE = 120 << 20


def run(rig):
    rig.start(latency="2")
    b, a = rig.mount("b"), rig.mount("a")
    old = os.urandom(SIZE)
    (b / "file").write_bytes(old)
    subprocess.run(["tc", "qdisc", "add", "dev", "v3", "root", "tbf", "rate", "40mbit", "burst", "64k", "latency", "20ms"], check=True)
    reading = ThreadPoolExecutor().submit(os.pread, os.open(a / "file", os.O_RDONLY), SIZE, 0)
    time.sleep(4)
    with open(b / "file", "r+b") as file:
        for at in 0, SIZE - 3:
            os.pwrite(file.fileno(), b"new", at)
    upgrade = rig.tarn("upgrade", a)
    subprocess.run(["tc", "qdisc", "del", "dev", "v3", "root"], check=True)
    rig.expect(upgrade.returncode == 0, upgrade.stderr.strip())
    seen = reading.result()
    rig.expect(seen in (old, b"new" + old[3:-3] + b"new"), f"it read {len(seen)} bytes, from {seen[:3]} to {seen[-3:]}")
