"""`tarn gc --all` names each volume that it cannot read, as for want of its key, and fails. It still collects the others."""
import json
import os

from rig import Rig
from secrecy import key_file


def run(rig: Rig) -> None:
    rig.start("--keep", "off", latency="0-1")
    rig.tarn("create", "s3://b/secret", "--key-file", key_file(rig, "own", 1), check=True)
    a = rig.mount("a")
    (a / "file").write_bytes(os.urandom(3 << 20))
    rig.tarn("snapshot", rig.url, "kept", check=True)
    (a / "file").unlink()
    rig.tarn("umount", a, check=True)
    rig.tarn("snapshot", rig.url, "kept", "--delete", check=True)
    done = rig.tarn("gc", "--all", "s3://b", "--json")
    troubles = {it["url"]: it.get("trouble") for it in map(json.loads, done.stdout.splitlines())}
    rig.expect(done.returncode == 5, f"it exits with {done.returncode}")
    rig.expect(troubles == {rig.url: None, "s3://b/secret": "it is encrypted, and no key was given"}, f"it reports {troubles}")
