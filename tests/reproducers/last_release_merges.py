"""A secret that release 0.2.0 has merged into a parent and a sibling, and that the parent has removed, is a conflict when this release merges that sibling.

The sibling's own work is none. LAST_TARN names that release's program. CONTROL=1 makes the first two merges with this release.
"""
import os
import subprocess


def run(rig):
    earlier = rig.binary if os.environ.get("CONTROL") else os.environ["LAST_TARN"]
    present, rig.binary = rig.binary, earlier
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    for name in "first", "second":
        rig.tarn("fork", rig.url, f"s3://b/{name}", check=True)
    first, second = (rig.mount(name, url=f"s3://b/{name}") for name in ("first", "second"))
    (first / "secret").write_text("leaked")
    rig.tarn("merge", "s3://b/first", parent, check=True)
    rig.tarn("merge", "s3://b/first", second, "--theirs", check=True)
    (parent / "secret").unlink(), (second / "work").write_text("its own")
    subprocess.run(["sync", parent, second], check=True)
    for name in "parent", "first", "second":
        rig.umount(name).check_returncode()
    rig.binary = present
    done = rig.tarn("merge", "s3://b/second", rig.mount("parent"))
    rig.expect(not (parent / "secret").exists(), f"the merge exited with {done.returncode}, and has brought the secret back")
    rig.expect(done.stdout == "C\tsecret\n", f"it has printed {done.stdout!r}")
    rig.tarn("merge", "s3://b/second", parent, "--exclude", "secret", check=True)
    again = rig.tarn("merge", "s3://b/second", parent)
    rig.expect((again.stdout, os.listdir(parent)) == ("C\tsecret\n", ["work"]), f"after a merge of the rest, one printed {again.stdout!r}")
