"""A volume in S3 has its fast log in Azure. One mount with AWS_SERVER_SIDE_ENCRYPTION set, and no mount can save or recover anything again.

Kind: hang-or-lapse
Promise: docs/operations.md, of Azure: "Encryption is the account's or the container's, and the `AWS_SSE_` variables have no effect", and "Every
command takes `az://CONTAINER/VOLUME` where it takes `s3://`".
Cause: `swap` in crates/coordination/src/head.rs has the head name the first encryption that the volume is mounted with, as `tarn rekey` does.
`Encrypting::prepare_put` in crates/store/src/encryption.rs gives the log that cipher, and `CloudBackend::encrypt_with` refuses every PUT to Azure,
seals included. Nothing takes a cipher out of a head. Traced in the mount's log.
After a crash, `tarn export` still reads the files, but `tarn gc` fails, and `tarn move-log --remove` needs `--accept-loss`, which drops the last closes.
Fix: let a log in Azure ignore the volume's cipher, or else refuse the mount and the rekey before the head changes.
It needs `azurite-blob`. CONTROL=1 leaves the variable out.
"""
import os
import subprocess
import sys
from pathlib import Path

from rig import BRIDGE

TIMEOUT = 300


def start_azurite(rig):
    """Starts the emulator, with the container `box`, and points the rig's commands at it."""
    script = Path(sys.modules["rig"].__file__).parents[2] / "scripts/azurite.sh"
    azurite = subprocess.Popen([script, BRIDGE, "0", "box"], stdout=subprocess.PIPE, text=True, env=rig.env)
    endpoint = azurite.stdout.readline().split()[-1]
    rig.env |= {"AZURE_STORAGE_ACCOUNT": "tarn", "AZURE_STORAGE_KEY": "dGFybi1zZWNyZXQ=", "AZURE_STORAGE_ENDPOINT": endpoint, "AZURE_ALLOW_HTTP": "true"}
    return endpoint


def run(rig):
    start_azurite(rig)
    rig.start("--log", "az://box/log", latency="2")
    setting = {} if os.environ.get("CONTROL") else {"AWS_SERVER_SIDE_ENCRYPTION": "AES256"}
    try:
        first = rig.mount("first", env=setting)
    except RuntimeError:
        first = None  # A refusal is fine, if it leaves the volume as it was.
    if first:
        try:
            (first / "file").write_text("first")
        except OSError as error:
            rig.expect(False, f"a close on the mount with the setting failed: {error.strerror}")
        rig.umount("first")
    try:
        (rig.mount("second") / "file").write_text("second")
    except (OSError, RuntimeError) as error:
        rig.expect(False, f"a later mount without the setting failed: {str(error).splitlines()[0]}")
