"""The store is down for just over a minute. A `tarn destroy` that runs as it comes back must refuse a volume whose mount is healthy, though
its head is a minute old.
"""
import subprocess
import time


def run(rig):
    rig.start()
    urls = [f"s3://b/volume-{number}" for number in range(4)]
    for number, url in enumerate(urls):
        rig.tarn("create", url, check=True)
        (rig.mount(f"mount-{number}", url=url) / "file").write_text("text")
    rig.control(down=True)
    time.sleep(62)
    rig.control(down=False)
    commands = [subprocess.Popen([rig.binary, "destroy", url, "--yes"], env=rig.env) for url in urls]
    rig.expect(all([command.wait() for command in commands]), "a volume was destroyed while it was mounted")
