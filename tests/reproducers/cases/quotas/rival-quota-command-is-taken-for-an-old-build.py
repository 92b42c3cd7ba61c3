"""One `tarn quota` sets a volume's first limit on bytes, while another sets `--inodes none`. Both must succeed.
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
