"""Another mount's `chmod` of a watched directory holds at once, though the event of a name that is kept there has just been raised."""
import os
import threading
import time
from pathlib import Path

import cached

STRANGER, IN_CREATE = 65534, 0x100


def may_enter(directory):
    cached.libc.setfsuid(STRANGER)
    try:
        return os.path.exists(directory / "file")
    finally:
        cached.libc.setfsuid(0)


def watch(directory):
    directory.mkdir()
    watcher = cached.libc.inotify_init()
    assert cached.libc.inotify_add_watch(watcher, bytes(directory), IN_CREATE) > 0
    return watcher


def run(rig):
    rig.start(latency="0-1")
    rig.home.chmod(0o755)
    here, there = cached.mount(rig, "a"), rig.mount("b")
    busy, watcher = watch(here / "busy"), watch(here / "gate")
    (there / "busy/first").touch(), (there / "gate/first").touch()
    os.read(busy, 4096), os.read(watcher, 4096)
    # A listing into a stalled page keeps its directory's lock, for which the next event waits.
    listing = threading.Thread(target=cached.libc.getdents64, args=[os.open(here / "busy", os.O_RDONLY), rig.stalled_page(), 4096])
    listing.start()
    while "handle_mm_fault" not in Path(f"/proc/{listing.native_id}/stack").read_text():
        time.sleep(0.001)
    (there / "busy/second").touch(), (there / "gate/file").touch()
    # No name is kept in a directory for a second after another mount's change there.
    time.sleep(1.1)
    cached.warm(here / "gate/file", here / "gate")
    cached.expect_kept(rig, "a", here / "gate")
    rig.resume("stalled")
    os.read(watcher, 4096)
    (there / "gate").chmod(0o700)
    rig.expect(not may_enter(here / "gate"), "a stranger is let in by the old mode")
