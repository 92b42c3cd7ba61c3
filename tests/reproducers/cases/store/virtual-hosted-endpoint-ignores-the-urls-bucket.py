"""With an endpoint that names its bucket, no command takes a volume there for one in another bucket."""
import os


def run(rig):
    source = rig.home / "source"
    source.mkdir()
    (source / "file").write_text("text")
    rig.start("--from", source, latency="2")
    rig.tarn("copy", rig.url, "s3://backups/v", check=True)
    # The local store has no host names, so this endpoint names its bucket in its path.
    env = {"AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true", "AWS_ENDPOINT_URL": f"{rig.env['AWS_ENDPOINT_URL']}/b"}
    env = {} if os.environ.get("CONTROL") else env

    # To refuse either is fine.
    if rig.tarn("copy", rig.url, "s3://backups/second", env=env).returncode == 0:
        rig.expect(rig.tarn("fsck", "s3://backups/second").returncode == 0, "the copy succeeded, and is not in the bucket that was named")
    done = rig.tarn("destroy", "s3://backups/v", "--yes", env=env)
    rig.expect(rig.tarn("fsck", rig.url).returncode == 0, f"{rig.url} has gone, after {done.stderr.strip()!r}")
