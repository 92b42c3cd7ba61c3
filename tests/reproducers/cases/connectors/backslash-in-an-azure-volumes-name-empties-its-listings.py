"""A volume is named az://box/CORP\\alice. Its fork lacks a file that was fsynced, its snapshot is not listed, and destroying it deletes nothing.

Kind: lost-data
Promise: docs/operations.md: "Every command takes `az://CONTAINER/VOLUME` where it takes `s3://`", and a fork is of the volume "as it is now, mounted or not".
Cause: Azure stores a backslash in a blob's name as a slash, and so does Azurite. GETs and PUTs work, but no listed name begins with the volume's
prefix, so `CloudBackend::list_page` in crates/s3/src/backend.rs gives nothing, with no error. The name is also an alias of CORP/alice. Traced by its effects.
Fix: have `VolumeUrl::from_str` refuse a backslash in an az:// URL. Azure also advises against a part that ends in a dot.
It needs `azurite-blob`. CONTROL=1 puts a hyphen in the backslash's place.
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
    rig.url = "az://box/CORP-alice" if os.environ.get("CONTROL") else "az://box/CORP\\alice"
    made = rig.tarn("create", rig.url)
    if made.returncode == 2:
        return
    assert not made.returncode, made.stderr
    here = rig.mount("here")
    with open(here / "saved", "wb", buffering=0) as file:
        file.write(os.urandom(1 << 20))
        os.fsync(file.fileno())
    rig.tarn("fork", rig.url, "az://box/fork", check=True)
    names = os.listdir(rig.mount("fork", url="az://box/fork"))
    rig.expect(names == ["saved"], f"the fork has {names}, and not the file that was fsynced before it was made")
    rig.umount("fork"), rig.umount("here")
    rig.tarn("destroy", "az://box/fork", "--yes", check=True)

    rig.tarn("snapshot", rig.url, "one", check=True)
    rig.expect("one" in rig.tarn("snapshot", rig.url, "--list", check=True).stdout, "the snapshot is not listed")
    rig.tarn("snapshot", rig.url, "one", "--delete", check=True)
    rig.expect(not rig.tarn("fsck", rig.url).returncode, "fsck calls the volume damaged")
    destroyed = rig.tarn("destroy", rig.url, "--yes", "--json", check=True).stdout
    rig.expect('"objects":0' not in destroyed.replace(" ", ""), f"destroy succeeded and deleted nothing: {destroyed.strip()}")
