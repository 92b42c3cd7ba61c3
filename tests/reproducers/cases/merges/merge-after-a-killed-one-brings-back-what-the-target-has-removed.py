"""A merge is killed after its files are in place. The target removes one of them, and the next merge brings it back with status 0.

Kind: lost-data
Promise: docs/commands.md: a path's base is the last version on which the two agreed.
Cause: an offered version is the base only while the target has it. Otherwise `judge` falls back to the earlier base, so a removal or
  a revert looks like a path that the killed merge never reached (volume/src/merge/rows.rs).
Fix: let the private directory tell the two apart before it is cleared: a unit whose copy is still there was not placed. Any other
  offered path at which the target has the earlier base is a conflict.

It is no regression. CONTROL=1 lets the first merge end.
"""
import os
import subprocess


def run(rig):
    rig.start(latency="1-3")
    parent = rig.mount("parent")
    rig.tarn("fork", rig.url, "s3://b/fork", check=True)
    (rig.mount("fork", url="s3://b/fork") / "secret").write_text("leaked")

    def kill_at_the_last_record(method, path, headers, forward):
        if method == "PUT" and "/merge/" in path and (parent / "secret").exists() and not os.environ.get("CONTROL"):
            return merge.kill()
        return forward()

    merge = subprocess.Popen([rig.binary, "merge", "s3://b/fork", parent], env=rig.env | rig.proxy(kill_at_the_last_record))
    merge.wait()
    (parent / "secret").unlink()
    done = rig.tarn("merge", "s3://b/fork", parent)
    rig.expect(not (parent / "secret").exists(), f"the next merge exited with {done.returncode}, and has brought the secret back")
