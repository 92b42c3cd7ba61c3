"""If a profile's `web_identity_token_file` is inside the mount point, `tarn mount` does not wait for its own mount and then blame the store.

A token beside the mount point is the control.
"""


def run(rig):
    rig.start(latency="2")
    config = rig.home / "config"
    env = dict(AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="", HOME=str(rig.home), AWS_CONFIG_FILE=str(config), AWS_EC2_METADATA_DISABLED="true")
    (rig.home / "b").mkdir()
    for name, token in ("a", "token"), ("b", "b/token"):
        (rig.home / token).write_text("token")
        config.write_text(f"[default]\nrole_arn = arn:aws:iam::123456789012:role/role\nweb_identity_token_file = {rig.home / token}\n")
        try:
            rig.mount(name, env=env)
        except RuntimeError as error:
            rig.expect("not answering" not in str(error), f"with its token at {token}, {str(error).splitlines()[0]}")
