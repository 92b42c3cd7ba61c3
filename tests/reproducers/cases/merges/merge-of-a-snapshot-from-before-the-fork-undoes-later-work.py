"""A parent's snapshot from before a fork was made takes nothing back in that fork.

Kind: lost-data
"""
import os

from rig import sh


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    (parent / "secret").write_text("leaked"), (parent / "source").write_text("old")
    if not os.environ.get("CONTROL"):
        rig.tarn("snapshot", rig.url, "stable", check=True)
    (parent / "secret").unlink(), (parent / "source").write_text("mended"), (parent / "new").write_text("work")
    sh("sync", parent)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    if os.environ.get("CONTROL"):
        rig.tarn("snapshot", rig.url, "stable", check=True)
    fork = rig.mount("fork", url="s3://b/fork")
    done = rig.tarn("merge", f"{rig.url}@stable", fork)
    found = {path.name: path.read_text() for path in fork.iterdir()}
    rig.expect(found == {"source": "mended", "new": "work"}, f"the merge exited with {done.returncode}, and the fork now has {found}")
