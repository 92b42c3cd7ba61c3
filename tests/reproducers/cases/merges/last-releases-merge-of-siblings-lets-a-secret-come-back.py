"""A secret that release 0.2.0 has merged into a parent and a sibling comes back to the parent, which has removed it, when this release merges that sibling.

It needs LAST_TARN, a build of e47d27c6.

Kind: lost-data
Promise: CHANGELOG.md: a path is a conflict if 0.2.0 has merged
  it, or if it "may have come by a third volume".
Cause: 0.2.0 left its record under the giver alone. `Pair::detours` lists only the forks on the way, so the receiver has no mark, and the base is its start.
Fix: for a fork that 0.2.0 may have merged into, also list `merge/` under the relatives that the parent's `pin/` names, once, and leave the missing marks.

It is no regression: 0.2.0 does the same. CONTROL=1 makes the first two merges with this release.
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
    (parent / "secret").unlink()
    subprocess.run(["sync", parent, second], check=True)
    for name in "parent", "first", "second":
        rig.umount(name).check_returncode()
    rig.binary = present
    done = rig.tarn("merge", "s3://b/second", rig.mount("parent"))
    rig.expect(not (parent / "secret").exists(), f"the merge exited with {done.returncode}, and has brought the secret back")
