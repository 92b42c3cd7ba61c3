"""Each of several callers whom the daemon may not trace makes its file at its path, though a stalled mount makes a move again in the middle of that path.
"""
import contextlib
import os
import subprocess
import sys
import threading
import time

from rig import sh

BIND = "import socket, sys; socket.socket(socket.AF_UNIX).bind(sys.argv[1])"


def run(rig):
    for name in overtake(rig) - {"socket"}:
        rig.expect(False, f"{name} was made, and is not at its path")


def overtake(rig):
    """Returns the names that were made in the moved directory."""
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b, untraced, a = rig.mount("b"), rig.mount("untraced", prefix=rig.without_tracing()), rig.mount("a", env=held)
    rig.tarn("create", "s3://b/other", check=True)
    other = rig.mount("other", url="s3://b/other")
    (a / "dir/detour").mkdir(parents=True)
    (a / "dir/old").write_text("")
    sh("mount", "--bind", other, b / "dir/detour")
    sh("mount", "--bind", other, untraced / "dir/detour")
    may_store.clear()
    os.rename(a / "dir", a / "dir.old"), (a / "dir/detour").mkdir(parents=True)
    rig.pause("a")
    assert (b / "dir/old").exists(), "the move was stored before the pause"
    rig.pause("other")
    makers = {"socket": subprocess.Popen([sys.executable, "-c", BIND, "dir/detour/../socket"], cwd=b)}
    makers |= {name: subprocess.Popen(["sh", "-c", ': > "$0"', f"{untraced}/dir/detour/../{name}"]) for name in ("first", "second", "third")}
    time.sleep(1)
    assert all(maker.poll() is None for maker in makers.values()), "a walk was not held up"
    may_store.set()
    rig.resume("a")
    with contextlib.suppress(OSError):
        (a / "afterwards").write_text("")
    rig.resume("other")
    # The first walk to find the new `dir` has the kernel detach the mount below the old one. A walk that is still
    # in that mount finds no parent, and so makes its file on the other volume, without coming back to this one.
    places = b / "dir", other
    return {name for name, maker in makers.items() if maker.wait() == 0 and not any((place / name).exists() for place in places)}
