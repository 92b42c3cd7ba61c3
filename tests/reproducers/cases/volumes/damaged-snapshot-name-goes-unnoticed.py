"""One bit of the object that holds a snapshot's name goes bad. The list and `tarn fsck` both say so, and the name is not given away until it has been deleted."""


def run(rig):
    rig.start(latency="2")
    rig.tarn("snapshot", rig.url, "kept", check=True)
    name, = (rig.home / "store/b.d/v.d/snapshot-name.d").iterdir()
    stored = bytearray(name.read_bytes())
    stored[-1] ^= 1
    name.write_bytes(stored)

    listing, check = rig.tarn("snapshot", rig.url, "--list"), rig.tarn("fsck", rig.url, "--data")
    rig.expect("kept\tdamaged" in listing.stdout, "the snapshot is not listed as damaged")
    rig.expect(check.returncode != 0 and "kept" in check.stdout, "fsck does not report the name")
    if rig.expect(rig.tarn("snapshot", rig.url, "kept").returncode != 0, "the name was given to another snapshot"):
        for command in ["snapshot", rig.url, "kept", "--delete"], ["fsck", rig.url], ["snapshot", rig.url, "kept"]:
            rig.tarn(*command, check=True)
