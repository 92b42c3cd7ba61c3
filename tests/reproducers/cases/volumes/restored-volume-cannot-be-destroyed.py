"""A volume that has a snapshot is backed up by copying its prefix, is lost, and is restored under another name. With its snapshot deleted,
`tarn destroy` frees the restored volume's bytes and its name, though its pin names the original's snapshot.
"""
import os
import shutil
import signal

SIZE = 4 << 20


def run(rig):
    source, bucket, restored = rig.home / "source", rig.home / "store/b.d", "s3://b/restored"
    source.mkdir()
    (source / "file").write_bytes(os.urandom(SIZE))
    rig.start("--from", source, latency="2")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    os.kill(rig.pids["store"], signal.SIGKILL), os.waitpid(rig.pids["store"], 0)
    shutil.copytree(bucket / "v.d", bucket / "restored.d")
    shutil.rmtree(bucket / "v.d")
    rig.env["AWS_ENDPOINT_URL"] = rig.store("store", "--latency-ms", "2")

    rig.tarn("fsck", restored, "--data", check=True)
    rig.tarn("snapshot", restored, "kept", "--delete", check=True)
    rig.tarn("destroy", restored, "--yes", check=True)
    left = sum(stored.stat().st_size for stored in (bucket / "restored.d").rglob("*.o"))
    rig.expect(left < SIZE, f"{left} bytes of the destroyed volume are still stored")
    rig.expect(rig.tarn("create", restored).returncode == 0, "its name is still taken")
