"""A snapshot's mount is upgraded and cleanly unmounted. Deleting the snapshot and destroying its volume then succeed, but leave every file stored and the URL taken.

Kind: broken-promise
Needs: plain use
Promise: 333, a destroyed volume "keeps its URL until its last fork goes", and this one has none. Also crates/volume/README.md: a deleted
    snapshot's "space returns when the last such mount is unmounted".
Cause: read, not traced. An heir takes a `Hold` under a new id (`start` in crates/tarn/src/commands/mount.rs), and the old daemon exits
    without releasing its own. For a minute that pin counts as a live reader's. After that only another `tarn destroy` would remove it.
Fix: leave the pin's key to the heir, which keeps that pin in place of a new one.
Seen: 4 of 4 runs; the control held in 1 of 1.
"""
import os

SIZE = 1 << 20


def run(rig):
    source = rig.home / "source"
    source.mkdir()
    (source / "file").write_bytes(os.urandom(SIZE))
    rig.start("--from", source, latency="2")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    mount = rig.mount("a", url=f"{rig.url}@kept")
    if not os.environ.get("CONTROL"):
        rig.tarn("upgrade", mount, check=True)
    rig.umount("a").check_returncode()
    rig.tarn("snapshot", rig.url, "kept", "--delete", check=True)
    rig.tarn("destroy", rig.url, "--yes", check=True)
    left = sum(stored.stat().st_size for stored in (rig.home / "store").rglob("*.o"))
    rig.expect(left < SIZE, f"{left} bytes of the destroyed volume are still stored")
    rig.expect(rig.tarn("create", rig.url).returncode == 0, "its URL is still taken")
