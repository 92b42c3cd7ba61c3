"""A mount that is back from a short cut does not replace an extended attribute that another has set and synced meanwhile.

That holds even if it had set the attribute just after another mount's change to the file.
"""
import contextlib
import os
import threading

from held_logs import carries_on

CARRIES = True


def run(rig):
    rig.start(latency="5")
    may_store = threading.Event()
    may_store.set()
    held = rig.proxy(lambda method, path, headers, forward: forward() if may_store.is_set() or "/log/" not in path else None)
    other, stalled = rig.mount("other", env=held), rig.mount("stalled", env=held)
    (other / "file").write_text("work")
    if CARRIES:
        may_store.clear()
        os.utime(other / "file")
    may_store.clear()
    os.setxattr(stalled / "file", "user.owner", b"earlier", os.XATTR_CREATE)
    rig.cut("stalled")
    may_store.set()
    with contextlib.suppress(FileExistsError):
        os.setxattr(other / "file", "user.owner", b"second", os.XATTR_CREATE)
        rig.expect(False, "both exclusive sets succeeded")
    os.setxattr(other / "file", "user.owner", b"later")
    os.fsync(os.open(other / "file", os.O_RDONLY))
    rig.heal("stalled")
    rig.expect(carries_on(stalled), "the mount lapsed")
    value = os.getxattr(other / "file", "user.owner")
    rig.expect(value == b"later", "the earlier value has replaced the later, synced one")
