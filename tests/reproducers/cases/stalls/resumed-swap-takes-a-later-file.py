"""A mount that comes back from a stall does not swap a symbolic link through which another mount has since written.

One mount points a link elsewhere, as `ln -sfn` does, and stalls before that is stored. A second writes and syncs a file by a path through
the link, and must then find it at that path. If the second only reads through the link, or writes by another path, the first carries on.
With deferred closes such a rename returns before it is stored.
"""
import contextlib
import os
import threading

from rig import sh


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b = rig.mount("b")
    for name, target, leaf in (("relative", "../releases/1", "out"), ("absolute", f"{b}/absolute/releases/1", "out"),
                               ("chain", "../old", "out"), ("file", "../releases/1/out", ""), ("read", "../releases/1", "out"),
                               ("bypass", "../releases/1", "out")):
        a = rig.mount(name, "--async-close", env=held)
        for directory in "links", "releases/1", "releases/2":
            (a / name / directory).mkdir(parents=True)
        os.symlink("releases/1", a / name / "old")
        os.symlink(target, a / name / "links/current")
        os.symlink("../releases/2" if leaf else "../releases/2/out", a / name / "links/next")
        for release in "12":
            (a / name / "releases" / release / "out").write_text("old")
        sh("sync", a)
        may_store.clear()
        os.rename(a / name / "links/next", a / name / "links/current")
        rig.pause(name)
        out = b / name / "links/current" / leaf
        assert (b / name / "links/next").is_symlink(), "the swap was stored before the pause"
        if name == "read":
            out.read_text()
        (b / name / "releases/1/out" if name == "bypass" else b / name / "log" if name == "read" else out).write_text("result")
        may_store.set()
        rig.resume(name)
        has_lapsed = True
        with contextlib.suppress(OSError):
            (a / name / "afterwards").write_text("")
            has_lapsed = False
        if name in ("read", "bypass"):
            rig.expect(not has_lapsed, f"{name}: the mount lapsed, though nothing was written through the link")
        else:
            rig.expect(out.read_text() == "result", f"{name}: a file that was written and closed is no longer at its path")
        rig.umount(name)
