"""A mount over a tmpfs has died, and four `tarn mount` start there at once. Exactly one must succeed, and none may unmount the winner's
mount or the tmpfs."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig import sh


def run(rig):
    def mount(url):
        return rig.tarn("mount", url, point, "--cache-size", "0", "--log-file", rig.home / "log").returncode == 0

    rig.start(latency="2")
    urls = [f"s3://b/rival-{number}" for number in range(4)]
    for url in urls:
        rig.tarn("create", url, check=True)
    for number in range(10):
        name = f"point-{number}"
        point = rig.home / name
        point.mkdir()
        sh("mount", "-t", "tmpfs", "none", point)
        (point / "file").write_text("text")
        rig.tarn("create", f"s3://b/{name}", check=True)
        rig.mount(name, url=f"s3://b/{name}")
        os.kill(rig.pids.pop(name), signal.SIGKILL)
        time.sleep(0.5)
        with ThreadPoolExecutor() as pool:
            successes = sum(pool.map(mount, urls))
        is_sound = successes == 1 and rig.tarn("umount", point).returncode == 0 and (point / "file").exists()
        if not rig.expect(is_sound, f"{successes} mounts succeeded, or the wrong mount was removed"):
            return
