"""A fork that is purged and then detached does not copy the removed bytes from its parent."""
import os

from late_puts import BRIEF_SIGNATURES


def run(rig):
    tree, fork, secret, kept = rig.home / "tree", "s3://b/f", os.urandom(64), os.urandom(64)
    tree.mkdir()
    (tree / "secret").write_bytes(secret)
    (tree / "kept").write_bytes(kept)
    rig.start("--from", tree, latency="1-3", store_flags=BRIEF_SIGNATURES)
    rig.tarn("fork", rig.url, fork, check=True)
    (rig.mount("a", url=fork) / "secret").unlink()
    rig.umount("a").check_returncode()
    rig.tarn("history", fork, "--purge", "--yes", check=True)
    rig.tarn("detach", fork, check=True)
    objects = list((rig.home / "store/b.d/f.d").rglob("*.o"))
    assert any(kept in path.read_bytes() for path in objects)
    left = [path for path in objects if secret in path.read_bytes()]
    rig.expect(not left, f"the purged secret is in {left}")
    rig.expect((rig.mount("b", url=fork) / "kept").read_bytes() == kept, "the other file has changed")
    rig.expect((rig.mount("c") / "secret").read_bytes() == secret, "the parent's file has changed")
