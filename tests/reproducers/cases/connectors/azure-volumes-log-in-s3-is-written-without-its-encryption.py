"""A volume in Azure has its fast log in S3, and is made and mounted with TARN_LOG_SSE_KMS_KEY_ID. No PUT to the log asks for that key, and nothing says so.

Kind: security
Promise: docs/operations.md: "For those, any `TARN_LOG_X` overrides `AWS_X`", and a volume remembers its encryption, for which "every write asks".
It says that the `AWS_SSE_` variables have no effect on Azure, but this bucket is in S3. crates/s3/src/config.rs lets no key be silently ignored.
Cause: `Volume::reached_by` in crates/tarn/src/volume.rs chooses no encryption at all for an az:// volume, and so none for its log. Read.
Fix: keep the log's cipher, or refuse the variable.
It needs `azurite-blob`. CONTROL=1 puts the volume in S3.
"""
import os
import subprocess
import sys
from pathlib import Path

from rig import BRIDGE


def start_azurite(rig):
    """Starts the emulator, with the container `box`, and points the rig's commands at it."""
    script = Path(sys.modules["rig"].__file__).parents[2] / "scripts/azurite.sh"
    azurite = subprocess.Popen([script, BRIDGE, "0", "box"], stdout=subprocess.PIPE, text=True, env=rig.env)
    endpoint = azurite.stdout.readline().split()[-1]
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_KEY": "dGFybi1zZWNyZXQ=", "AZURE_STORAGE_ENDPOINT": endpoint, "AZURE_ALLOW_HTTP": "true"}
    return endpoint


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
