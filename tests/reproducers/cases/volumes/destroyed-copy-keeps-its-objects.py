"""The prefix of a volume that has a snapshot is copied, as a backup. Its own snapshot is deleted and it is destroyed. Its files' bytes must go
and its name must be free, though it has the original's pins.
"""
import os
import shutil


def run(rig):
    rig.start(latency="2")
    (rig.mount("a") / "file").write_bytes(os.urandom(1 << 20))
    rig.umount("a")
    rig.tarn("snapshot", rig.url, "monday", check=True)
    objects, url = rig.home / "store/b.d/copy.d", "s3://b/copy"
    shutil.copytree(rig.home / "store/b.d/v.d", objects)
    rig.tarn("snapshot", url, "monday", "--delete", check=True)
    rig.tarn("destroy", url, "--yes", check=True)
    rig.expect(sum(path.stat().st_size for path in objects.rglob("*.o")) < 1 << 20, "the destroyed copy still has the file's bytes")
    rig.expect(rig.tarn("create", url).returncode == 0, "its name is still taken")
