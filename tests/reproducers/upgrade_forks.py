"""A volume with a fast log, and its snapshot and fork, open whole after an earlier build has unmounted them or crashed. Run it as upgrade.py is."""
import os

TIMEOUT = 300


def run(rig):
    earlier, later = os.environ["EARLIER_TARN"], rig.binary
    rig.env["TARN_LOG_ENDPOINT_URL"] = rig.store("log", "--profile", "express")
    rig.start(latency="2")
    for ending, end in ("unmounted", rig.umount), ("crashed", rig.kill):
        rig.binary, parent, fork = earlier, f"s3://b/{ending}", f"s3://b/{ending}-fork"
        shared = {"large": os.urandom(12 << 20), "small": b"text"}
        expected = {parent: shared | {"own": b"parent"}, fork: shared | {"own": b"fork"}, f"{parent}@s": shared}
        rig.tarn("create", parent, "--log", "s3://fast/log", check=True)
        a = rig.mount(f"{ending}-a", url=parent)
        for name, content in shared.items():
            (a / name).write_bytes(content)
        rig.tarn("snapshot", parent, "s", check=True)
        rig.tarn("fork", f"{parent}@s", fork, "--log", "s3://fast/log", check=True)
        (rig.mount(f"{ending}-b", url=fork) / "own").write_bytes(b"fork")
        (a / "own").write_bytes(b"parent")
        end(f"{ending}-a"), end(f"{ending}-b")

        rig.binary = later
        for (url, files), name in zip(expected.items(), "abs"):
            mount = rig.mount(f"{ending}-{name}", "--cache-size", "0", url=url)
            rig.expect({path.name: path.read_bytes() for path in mount.iterdir()} == files, f"{url} is not whole")
            rig.umount(f"{ending}-{name}")
            rig.expect(rig.tarn("fsck", url, "--data").returncode == 0, f"{url} is not sound")
        for command in ["snapshot", parent, "s", "--delete"], ["destroy", parent, "--yes"], ["fsck", fork, "--data"]:
            rig.tarn(*command, check=True)
