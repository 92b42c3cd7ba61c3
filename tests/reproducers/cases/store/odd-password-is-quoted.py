"""A password in a URL is neither quoted nor logged, even if it begins with digits and a slash, or if the URL is that of a container's credentials.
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
