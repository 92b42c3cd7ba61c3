"""Updating a fork from a parent that has been rolled back to before it began undoes nothing. Once a side has been chosen, later work merges.

Kind: lost-data
"""
import os

from rig import sh


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    (parent / "secret").write_text("leaked")
    rig.tarn("snapshot", rig.url, "early", check=True)
    (parent / "secret").unlink(), (parent / "work").write_text("saved")
    sh("sync", parent)
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    rig.umount("parent").check_returncode()
    if not os.environ.get("CONTROL"):
        rig.tarn("rollback", rig.url, "--to", "early", check=True)
    fork = rig.mount("fork", url="s3://b/fork")
    done = rig.tarn("merge", rig.url, fork)
    rig.expect(os.listdir(fork) == ["work"], f"the merge exited with {done.returncode}, and the fork now has {os.listdir(fork)}")
    rig.tarn("merge", rig.url, fork, "--ours", check=True)
    (rig.mount("parent") / "later").write_text("work")
    done = rig.tarn("merge", rig.url, fork)
    rig.expect((done.returncode, done.stdout) == (0, "A\tlater\n"), f"the next merge gave {done.returncode}: {done.stdout!r}")
