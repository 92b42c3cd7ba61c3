"""The store is down for just over a minute. A `tarn destroy` that runs as it comes back deletes a volume whose mount is healthy, where it
should refuse one that is mounted.

Cause: `destroy` takes a head that is a minute old for proof that its mounts are dead. But the head also stands while the store is down.
Fix: before trusting the age, watch the head stand still for some seconds, or dial its members.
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
