"""In an outage, git's renaming of `main.lock` waits 40 s and then succeeds although it is not stored. After a crash the branch is old again, and its lock file is back for good.

Kind: broken-promise
Needs: rare (an outage of over 40 s, and a crash before it ends)
Promise: 302, that the removal or renaming of a `.lock` file by the thread that wrote and closed it is durable, and 67, that a call which runs out of time gives EIO.
Cause: `store_change_of` in crates/fuse/src/names.rs ignores the failure of its wait, on purpose. It does the same for `unlink`, and for SQLite's `NAME.lock` (310).
The `chmod` of promise 17 does pass such an error on. Only read.
Fix: outlast the outage, as an explicit unlock does, or give EIO, after which a call "may still take effect".
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import time


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    (a / "main").write_text("old")
    time.sleep(2)
    (a / "main.lock").write_text("new")
    rig.control(down=not os.environ.get("CONTROL"))
    try:
        os.rename(a / "main.lock", a / "main")
    except OSError:
        return
    rig.kill("a")
    rig.control(down=False)
    b = rig.mount("b")
    found = {path.name: path.read_text() for path in b.iterdir()}
    rig.expect(found == {"main": "new"}, f"the rename of main.lock succeeded, and after a crash the volume has {found}")
