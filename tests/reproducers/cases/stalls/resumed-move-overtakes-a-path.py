"""A new file that is written and closed is at its path, also if a stalled mount's earlier `mv` is made again while that path is being walked.

One mount moves a directory aside, makes a new one, and stalls. A program on a second mount creates a file by a path through the old
directory, and the first mount resumes in the middle of that path. The walk is held up there by a stopped mount of another volume, which
the path enters and leaves again.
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
    b, a = rig.mount("b"), rig.mount("a", env=held)
    rig.tarn("create", "s3://b/other", check=True)
    other = rig.mount("other", url="s3://b/other")
    (a / "dir/detour").mkdir(parents=True)
    (a / "dir/old").write_text("")
    sh("mount", "--bind", other, b / "dir/detour")
    may_store.clear()
    os.rename(a / "dir", a / "dir.old"), (a / "dir/detour").mkdir(parents=True)
    rig.pause("a")
    assert (b / "dir/old").exists(), "the move was stored before the pause"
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
