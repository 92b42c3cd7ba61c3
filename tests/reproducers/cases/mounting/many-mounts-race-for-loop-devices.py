"""Each of many mounts that start at once gets a loop device, even while others are giving theirs back."""
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COUNT = int(os.environ.get("MOUNTS", "24"))


def run(rig):
    rig.start(latency="2")

    def mount_thrice(number):
        url, point = f"s3://b/v{number}", rig.home / str(number)
        point.mkdir()
        rig.tarn("create", url, check=True)
        for _ in range(3):
            done = rig.tarn("mount", url, point, "--cache-size", "0", "--log-file", rig.home / "log")
            if rig.expect(not done.returncode, done.stderr.strip()):
                entry = next(line for line in Path("/proc/self/mounts").read_text().splitlines() if f" {point} " in line)
                rig.expect("fuseblk.tarn" in entry, entry)
                rig.tarn("umount", point, check=True)

    with ThreadPoolExecutor(COUNT) as pool:
        list(pool.map(mount_thrice, range(COUNT)))
