"""A volume in S3 has its fast log in Azure. With the variables by which it was made and mounts, it cannot be mounted through the agent.

Kind: broken-promise
Promise: docs/operations.md: "With `TARN_AGENT` set, `tarn mount` and `tarn umount` go through it", and "Each daemon has its caller's credentials".
Cause: `request` in crates/tarn/src/commands/mount.rs drops every `AZURE_` variable unless the volume's own URL is az://. Read.
Fix: send them, and let the agent pass over those that a member may not set.
It needs `azurite-blob`. CONTROL=1 mounts without the agent.
"""
import os
import subprocess
import sys
import time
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
    rig.start("--log", "az://box/log", latency="2")
    os.chdir(rig.home)
    subprocess.Popen([rig.binary, "agent", "--socket", "agent/socket", "--cache-dir", "cache", "--log-file", "daemons.log"], env=rig.env)
    while rig.tarn("agent", "list", "--socket", "agent/socket").returncode:
        time.sleep(0.05)
    try:
        (rig.mount("here", env={} if os.environ.get("CONTROL") else {"TARN_AGENT": "agent/socket"}) / "file").write_text("saved")
    except RuntimeError as error:
        rig.expect(False, str(error).splitlines()[0])
