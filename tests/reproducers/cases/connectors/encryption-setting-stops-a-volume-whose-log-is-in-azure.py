"""A volume in S3 whose fast log is in Azure goes on working once it has been mounted with AWS_SERVER_SIDE_ENCRYPTION.

CONTROL=1 leaves the variable out.
"""
import os

from azurite import start_azurite

TIMEOUT = 300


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
