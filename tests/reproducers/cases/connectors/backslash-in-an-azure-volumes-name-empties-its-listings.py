"""A volume cannot be named az://box/CORP\\alice, or else its forks, its list of snapshots and its destruction are whole.

Azure stores a backslash as a slash. CONTROL=1 puts a hyphen in its place.
"""
import os

from azurite import start_azurite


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
