"""`tarn gc --all` frees what only a snapshot or a fork was keeping, once that has gone, and not before."""
import json
import os

from rig import Rig


def run(rig: Rig) -> None:
    rig.start("--keep", "off", latency="0-1")
    contents = {name: os.urandom(6 << 20) for name in ("snapshots", "forks")}
    for name, command in ("snapshots", ["snapshot", rig.url, "kept"]), ("forks", ["fork", rig.url, "s3://b/fork"]):
        a = rig.mount("a")
        (a / name).write_bytes(contents[name])
        rig.tarn(*command, check=True)
        (a / name).unlink()
        rig.tarn("umount", a, check=True)
        rig.tarn("gc", rig.url, check=True)

    def mebibytes_left() -> int:
        rig.tarn("gc", "--all", "s3://b", check=True)
        return int(json.loads(rig.tarn("list", rig.url, "--sizes", "--json", check=True).stdout)["sizes"]["stored_bytes"]) >> 20

    left = [mebibytes_left()]
    rig.tarn("snapshot", rig.url, "kept", "--delete", check=True)
    left.append(mebibytes_left())
    rig.tarn("export", "s3://b/fork", rig.home / "out", check=True)
    rig.expect((rig.home / "out/forks").read_bytes() == contents["forks"], "the fork has lost its file")
    rig.tarn("destroy", "s3://b/fork", "--yes", check=True)
    left.append(mebibytes_left())
    rig.expect(left == [12, 6, 0], f"with both, with the fork and with neither, it leaves {left} MiB")
