"""One `tarn quota` sets a volume's first limit on bytes, while another sets `--inodes none`. The first fails, and says that the steward is
a build that knows nothing of quotas.

Cause: the second finds no limit left, and removes the record with which the first has begun the count. `count` takes that for an old steward.
Fix: leave that record alone unless a limit is being removed, or begin again if it has gone.
"""
import time
from concurrent.futures import ThreadPoolExecutor


def run(rig, rival="none"):
    rig.start(latency="5")
    rig.mount("a")
    for delay in 0.2, 0.4, 0.8:
        rig.tarn("quota", rig.url, "none", "--inodes", "none", check=True)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(rig.tarn, "quota", rig.url, "1G")
            time.sleep(delay)
            rig.tarn("quota", rig.url, "--inodes", rival, check=True)
        if not rig.expect(first.result().returncode == 0, f"the first command failed: {first.result().stderr.splitlines()[:1]}"):
            return
