"""A file is written, kept by a snapshot and removed. The steward then unmounts, and the snapshot is deleted. `tarn gc` frees
the file's space, though its writer is still mounted.
"""
import os

SIZE = 24 << 20


def run(rig):
    rig.start("--keep", "off", latency="2")
    rig.mount("steward")
    file = rig.mount("writer") / "file"
    file.write_bytes(os.urandom(SIZE))
    rig.tarn("snapshot", rig.url, "kept", check=True)
    file.unlink()
    file.write_bytes(b"this close stores the removal too")
    rig.tarn("gc", rig.url, check=True)
    assert rig.umount("steward").returncode == 0
    rig.tarn("snapshot", rig.url, "kept", "--delete", check=True)
    for _ in range(2):
        rig.tarn("gc", rig.url, check=True)
    left = sum(pack.stat().st_size for pack in (rig.home / "store/b.d/v.d").glob("pack.d/*/*.o"))
    rig.expect(left < SIZE / 4, f"{left >> 20} MiB that only the deleted snapshot needed are still stored")
