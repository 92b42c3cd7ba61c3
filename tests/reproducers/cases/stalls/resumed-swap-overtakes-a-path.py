"""A new file that is written and closed is at its path, also if a stalled mount's earlier swap of a link is made again while that path is being walked.

A program on a second mount has followed the old link, and is held up further on by a stopped mount of another volume.
With deferred closes such a rename returns before it is stored.
"""
import contextlib
import os
import subprocess
import threading
import time

from rig import sh


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b, a = rig.mount("b"), rig.mount("a", "--async-close", env=held)
    rig.tarn("create", "s3://b/other", check=True)
    other = rig.mount("other", url="s3://b/other")
    (a / "1/detour").mkdir(parents=True), (a / "2/detour").mkdir(parents=True)
    os.symlink("1", a / "dir"), os.symlink("2", a / "next")
    (a / "1/old").write_text("")
    sh("mount", "--bind", other, b / "1/detour")
    sh("sync", a)
    may_store.clear()
    os.rename(a / "next", a / "dir")
    rig.pause("a")
    assert (b / "dir/old").exists(), "the swap was stored before the pause"
    rig.pause("other")
    writer = subprocess.Popen(["sh", "-c", 'printf result > "$0"', f"{b}/dir/detour/../out"])
    time.sleep(1)
    assert writer.poll() is None, "the walk was not held up"
    may_store.set()
    rig.resume("a")
    with contextlib.suppress(OSError):
        (a / "afterwards").write_text("")
    rig.resume("other")
    rig.expect(writer.wait() != 0 or (b / "dir/out").exists(), "a file that was written and closed is not at its path")
