"""A mount has been frozen for 28 s, with no outage. Its later fsync of its own directory does not wait for another mount that has stalled."""
import os
import time

from lost_tokens import succeeds


def run(rig):
    rig.start(latency="5")
    b, _, a, d = rig.mount("b"), rig.mount("c"), rig.mount("a"), rig.mount("d")
    (a / "own").mkdir(), (b / "kept").write_text("It keeps the mounts awake.")
    _awake = [os.open(mount / "kept", os.O_RDONLY) for mount in (a, b, d)]
    if not os.environ.get("CONTROL"):
        rig.pause("a"), time.sleep(28), rig.resume("a")
    (a / "own/file").write_text("work")
    time.sleep(2)
    unsaved = os.open(d / "file", os.O_WRONLY | os.O_CREAT)
    rig.pause("d")
    time.sleep(4)
    os.fsync(os.open(a / "own", os.O_RDONLY))
    rig.resume("d")
    rig.expect(succeeds(os.fsync, unsaved), "the fsync has waited until the stalled mount lapsed")
