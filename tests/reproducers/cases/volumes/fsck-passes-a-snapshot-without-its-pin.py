"""`tarn fsck` names a snapshot whose pin has gone, or whose head is damaged."""


def run(rig):
    rig.start(latency="1-3")
    for volume, pattern, spoil in [("v", "pin.d/*.o", lambda it: it.unlink()), ("w", "snapshot.d/*/head.o", lambda it: it.write_bytes(it.read_bytes()[:-1]))]:
        url = f"s3://b/{volume}"
        rig.tarn("create", url)
        rig.tarn("snapshot", url, "nightly", check=True)
        rig.tarn("fsck", url, check=True)
        [stored] = (rig.home / f"store/b.d/{volume}.d").glob(pattern)
        spoil(stored)
        done = rig.tarn("fsck", url)
        rig.expect(done.returncode == 1 and "nightly" in done.stdout, f"with {pattern} spoilt, fsck gave {done.returncode}: {done.stdout + done.stderr}")
