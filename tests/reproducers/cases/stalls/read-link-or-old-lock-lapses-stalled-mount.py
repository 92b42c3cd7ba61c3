"""A mount that stalls for some seconds carries on, if its swap of a link or its removal of a file undoes nobody's work.

Another mount has only read the link, as `ls -l` does, and has written below its target by another path. Or it has read a file on which it
had a lock since before the removal.
With deferred closes such a rename returns before it is stored.
"""
import fcntl
import os
import threading

from rig import sh


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    b = rig.mount("b")
    # Only a mount that defers its closes can lose the swap of a link. Any mount can lose a removal.
    for name, flags in ("link", ["--async-close"]), ("lock", []):
        a = rig.mount(name, *flags, env=held)
        (a / name / "1").mkdir(parents=True)
        os.symlink("1", a / name / "current"), os.symlink("2", a / name / "next")
        (a / name / "1/out").write_text("old")
        sh("sync", a)
        if name == "lock":
            fcntl.flock(os.open(b / name / "1/out", os.O_RDONLY), fcntl.LOCK_SH)
        may_store.clear()
        os.rename(a / name / "next", a / name / "current") if name == "link" else os.unlink(a / name / "1/out")
        rig.pause(name)
        if name == "link":
            os.readlink(b / name / "current"), (b / name / "1/out").write_text("new")
        elif (b / name / "1/out").exists():
            (b / name / "1/out").read_text()
        may_store.set()
        rig.resume(name)
        try:
            (a / name / "afterwards").write_text("")
        except OSError:
            rig.expect(False, f"{name}: the mount lapsed")
        rig.umount(name)
