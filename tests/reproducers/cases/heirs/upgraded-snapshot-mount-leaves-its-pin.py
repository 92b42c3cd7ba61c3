"""A snapshot's mount that has been upgraded and unmounted leaves no pin, so its volume can be destroyed at once."""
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
