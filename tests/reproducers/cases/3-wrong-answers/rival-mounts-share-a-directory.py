"""Two `tarn mount` of different volumes on one directory run at once. Both succeed, so what is written for the one goes to the other. Each
daemon can also take the upper mount for its own, and `tarn umount` then waits for the wrong daemon, or cannot remove the lower mount.

Cause: nothing is held between finding the directory free and mounting on it, and a daemon finds its mount by that path.
Fix: hold a lock for the directory from the check until the mount has been found.
"""
from concurrent.futures import ThreadPoolExecutor


def run(rig):
    def mount(url):
        return rig.tarn("mount", url, point, "--cache-size", "0", "--log-file", rig.home / "log").returncode == 0

    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    for number in range(60):
        point = rig.home / f"point-{number}"
        point.mkdir()
        with ThreadPoolExecutor() as pool:
            successes = sum(pool.map(mount, [rig.url, "s3://b/other"]))
        if not rig.expect(successes < 2, "two volumes were mounted on one directory"):
            return
        rig.tarn("umount", point)
