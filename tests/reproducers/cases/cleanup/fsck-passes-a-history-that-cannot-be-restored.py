"""A pack that only an earlier point needs is damaged. `tarn fsck --data` must fail."""
import json
import os


def run(rig):
    source, content = rig.home / "source", os.urandom(300_000)
    source.mkdir()
    (source / "file").write_bytes(content)
    rig.start("--from", source, latency="2")
    point = json.loads(rig.tarn("history", rig.url, "--json", check=True).stdout)["points"][0]["time"]
    if not os.environ.get("CONTROL"):
        (rig.mount("a") / "file").unlink()
        rig.umount("a").check_returncode()
    rig.tarn("gc", rig.url, check=True)
    for pack in (rig.home / "store/b.d/v.d/repack.d").rglob("*.o"):
        if (at := pack.read_bytes().find(content[1000:1100])) >= 0:
            with open(pack, "r+b") as file:
                os.pwrite(file.fileno(), bytes([content[1000] ^ 1]), at)

    exported = rig.tarn("export", f"{rig.url}@{point}", rig.home / "exported")
    assert exported.returncode == 1 and "damaged" in exported.stderr, exported
    checked = rig.tarn("fsck", rig.url, "--data")
    rig.expect(checked.returncode, f"a listed point is damaged, and fsck exits with 0: {checked.stdout.strip().splitlines()[-1:]}")
