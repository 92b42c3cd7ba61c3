"""A file is written, kept by a snapshot and removed. The steward then unmounts, and the snapshot is deleted. `tarn gc` succeeds and frees
nothing for as long as the file's writer stays mounted, and `tarn fsck` reports no leak.

Garbage that a pin protects leaves the head's list, and only that steward's memory says that it is garbage. To its successor, a pack of a
live writer may be one that is yet to be committed. Such packs could stay in the pack table until they have been deleted.
"""
import os

SIZE = 24 << 20


def run(rig):
    rig.start(latency="2")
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
