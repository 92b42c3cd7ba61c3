"""An endpoint for the bucket `acme.live` does not pass for that of `acme`."""
import os

from rig import BRIDGE, sh

HOST = "acme.live.store.test"


def run(rig):
    (rig.home / "hosts").write_text(f"{BRIDGE} {HOST}\n")
    sh("mount", "--bind", rig.home / "hosts", "/etc/hosts")  # In this case's own mount namespace.
    rig.url, other = "s3://acme.live/v", "s3://backups/v" if os.environ.get("CONTROL") else "s3://acme/v"
    rig.start(latency="2")
    rig.tarn("create", other, check=True)
    env = {"AWS_VIRTUAL_HOSTED_STYLE_REQUEST": "true", "AWS_ENDPOINT_URL": rig.env["AWS_ENDPOINT_URL"].replace(BRIDGE, HOST) + "/acme.live"}
    rig.tarn("fsck", rig.url, env=env, check=True)
    done = rig.tarn("destroy", other, "--yes", env=env)
    rig.expect(rig.tarn("fsck", rig.url).returncode == 0, f"{rig.url} has gone, after {done.stderr.strip()!r}")
