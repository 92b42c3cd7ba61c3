"""One bit of the object that holds a snapshot's name goes bad. The snapshot is gone from the list, and `tarn fsck --data` calls the volume sound.

That object has no checksum, and one that leads to no head is taken for a name that is free. Even a deleted snapshot leaves a head, so
the list and `tarn fsck` could report such a name as damaged.
"""


def run(rig):
    rig.start(latency="2")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    name, = (rig.home / "store/b.d/v.d/snapshot-name.d").iterdir()
    stored = bytearray(name.read_bytes())
    stored[-1] ^= 1
    name.write_bytes(stored)

    listing, check = rig.tarn("snapshot", rig.url, "--list"), rig.tarn("fsck", rig.url, "--data")
    is_noticed = "kept" in listing.stdout + listing.stderr or check.returncode != 0
    rig.expect(is_noticed, "the snapshot is not listed, and the volume is called sound")
