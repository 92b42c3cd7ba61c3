"""A snapshot takes no change by its own URL, `URL/snapshot/ID`, which `tarn fsck` prints. It can still be forked by that.

Kind: broken-promise
"""
import contextlib

from rig import Rig


def run(rig: Rig) -> None:
    rig.start(latency="0-1")
    (rig.mount("a") / "file").write_text("as it was")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    own_url = f"{rig.url}/snapshot/{next((rig.home / 'store').glob('**/snapshot.d/*')).stem}"
    with contextlib.suppress(OSError, RuntimeError):
        (rig.mount("b", url=own_url) / "file").write_text("changed")
    rig.umount("b")
    rig.tarn("export", f"{rig.url}@kept", rig.home / "out", check=True)
    found = (rig.home / "out/file").read_text()
    rig.expect(found == "as it was", f"the snapshot's file now reads {found!r}")
    for command in ["gc"], ["quota", "1GB"], ["rollback", "--to", "now"], ["history", "--keep", "off"]:
        rig.expect(rig.tarn(command[0], own_url, *command[1:]).returncode, f"tarn {command[0]} has joined the snapshot")
    rig.tarn("fork", own_url, "s3://b/fork", check=True)
