"""Two `tarn mount` of different volumes on one directory run at once. At most one may succeed."""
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
