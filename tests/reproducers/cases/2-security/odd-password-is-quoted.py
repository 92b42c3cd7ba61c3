"""A password in a URL is still shown if it begins with digits and a slash, or if the URL is that of a container's credentials.

The first is quoted by the error about an endpoint that is not encrypted, and the second is logged under `RUST_LOG=trace`.

Cause: `http://user:12/secret@host` is also a proper URL of the host `user`, with an @ in its path, so nothing is dropped from it. And only
the variables with `_ENDPOINT` in their names lose their passwords (`s3/src/config.rs`).

Fix: quote no endpoint's path, and treat `AWS_CONTAINER_CREDENTIALS_FULL_URI` as an endpoint.
"""
SETTINGS = {
    "an endpoint": {"AWS_ENDPOINT_URL": "http://user:12/hunter2@127.0.0.1:1", "AWS_ALLOW_HTTP": ""},
    "the URL of a container's credentials": {
        "AWS_CONTAINER_CREDENTIALS_FULL_URI": "http://user:hunter2@127.0.0.1:1/keys",
        "AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "RUST_LOG": "trace",
    },
}


def run(rig):
    rig.start(latency="5")
    for name, settings in SETTINGS.items():
        done = rig.tarn("fsck", rig.url, env=settings, prefix=("timeout", "-s", "KILL", "5"))
        rig.expect("hunter2" not in done.stdout + done.stderr, f"the password in {name} was shown")
