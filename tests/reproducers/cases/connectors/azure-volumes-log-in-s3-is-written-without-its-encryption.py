"""A volume in Azure has its fast log in S3, and is made and mounted with TARN_LOG_SSE_KMS_KEY_ID. Every PUT to the log asks for that key.

CONTROL=1 puts the volume in S3.
"""
import os

from azurite import start_azurite


def run(rig):
    start_azurite(rig)
    rig.start(latency="2")
    keys = []

    def hook(method, path, headers, forward):
        if method == "PUT" and path.startswith("/logs/") and "/log/" in path:
            keys.append(headers["x-amz-server-side-encryption-aws-kms-key-id"])
        return forward()

    rig.env |= {"TARN_LOG_ENDPOINT_URL": rig.proxy(hook)["AWS_ENDPOINT_URL"], "TARN_LOG_SSE_KMS_KEY_ID": "tenant"}
    rig.url = "s3://box/v" if os.environ.get("CONTROL") else "az://box/v"
    if rig.tarn("create", rig.url, "--log", "s3://logs/v", check=rig.url.startswith("s3")).returncode:
        return  # A refusal is fine.
    (rig.mount("here") / "file").write_text("secret")
    assert keys
    rig.expect(set(keys) == {"tenant"}, f"{keys.count(None)} of {len(keys)} commits went to the log without the key")
