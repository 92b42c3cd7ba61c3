"""`tarn destroy` of a parent that has lost its head harms none of its forks."""
import os


def run(rig):
    rig.start(latency="1-3")
    (rig.mount("a") / "file").write_bytes(os.urandom(100_000))
    rig.umount("a").check_returncode()
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    if not os.environ.get("CONTROL"):
        (rig.home / "store/b.d/v.d/head.o").unlink()
    rig.tarn("fsck", "s3://b/fork", "--data", check=True)
    said = rig.tarn("destroy", rig.url, "--yes").stderr.strip()
    done = rig.tarn("export", "s3://b/fork", rig.home / "exported")
    rig.expect(done.returncode == 0, f"after {said!r} the fork is lost: {done.stderr.strip()}")
