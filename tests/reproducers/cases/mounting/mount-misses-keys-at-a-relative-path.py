"""`tarn mount` finds a file of keys that is named by a relative path, as other commands do. An absolute path is the control."""
import os

WITHOUT_KEYS = ["env", "-u", "AWS_ACCESS_KEY_ID", "-u", "AWS_SECRET_ACCESS_KEY", "AWS_EC2_METADATA_DISABLED=true"]


def run(rig):
    rig.start(latency="1-2")
    os.chdir(rig.home)
    (rig.home / "keys").write_text("[default]\naws_access_key_id = tarn\naws_secret_access_key = tarn-secret\n")
    relative = {"AWS_SHARED_CREDENTIALS_FILE": "keys"}
    rig.tarn("status", rig.url, env=relative, prefix=WITHOUT_KEYS, check=True)
    rig.mount("a", env={"AWS_SHARED_CREDENTIALS_FILE": str(rig.home / "keys")}, prefix=WITHOUT_KEYS)
    try:
        rig.mount("b", env=relative, prefix=WITHOUT_KEYS)
    except RuntimeError as error:
        assert "no AWS credentials" in str(error), error
        rig.expect(False, "tarn mount found no keys, though tarn status did")
