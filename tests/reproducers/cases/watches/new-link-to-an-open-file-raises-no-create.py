"""If another mount hard-links a file into a watched directory, the watcher gets no CREATE while any program on its mount has that file open under its other name.

Kind: broken-promise
Needs: plain use (as when pnpm, uv or `cp -l` links a file from a store, and this mount has it open, mapped or watched)
Promise: 103, "Others' changes raise the table's inotify events". Its exception is for "a name that is in use". Nobody has used the new name.
Cause: `Replay::held_node` in crates/inotify/src/replay/scene.rs asks whether the kernel has the inode, and not whether it has this name. So `create` falls
back to MODIFY and CLOSE_WRITE, which a watch on the file itself gets too, though nobody wrote. Only read.
Fix: remember under which names a file has been shown, or say "file" in place of "name" in the documents.
Seen: 3 of 3 runs; the control, with the file closed, held in 1 of 1.
"""
import ctypes
import os
import select
import time

CREATE = 0x100


def run(rig):
    rig.start()
    a, b = rig.mount("a"), rig.mount("b")
    (a / "watched").mkdir()
    (a / "file").write_text("x")
    file = open(b / "file")  # noqa: SIM115
    if os.environ.get("CONTROL"):
        file.close()
    libc = ctypes.CDLL(None)
    watches = libc.inotify_init1(os.O_CLOEXEC)
    assert libc.inotify_add_watch(watches, bytes(b / "watched"), CREATE) > 0
    time.sleep(2)
    os.link(a / "file", a / "watched/new")
    rig.expect(select.select([watches], [], [], 6)[0], "no CREATE came in 6 s")
