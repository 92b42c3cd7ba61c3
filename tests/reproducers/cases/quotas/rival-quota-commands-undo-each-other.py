"""One `tarn quota` sets the limit on bytes while another sets that on inodes. Both limits must then be as they were set."""
import os
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    rig.start("--quota", "1GiB", "--quota-inodes", "100")
    mount = rig.mount("a")
    for step in range(2, 30):
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda limit: rig.tarn("quota", rig.url, *limit, check=True), [[f"{step}GiB"], ["--inodes", step * 100]]))
        space = os.statvfs(mount)
        if not rig.expect((space.f_blocks * space.f_frsize, space.f_files) == (step << 30, step * 100), "a limit that was set is gone"):
            return
