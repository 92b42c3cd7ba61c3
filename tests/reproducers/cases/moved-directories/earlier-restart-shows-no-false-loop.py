"""A valid move of a directory succeeds, though an earlier call of the same thread has been started again."""
import ctypes
import os

import warming
from held_logs import sync

AT_FDCWD, RENAME_NOREPLACE = -100, 1


def run(rig):
    rig.start(latency="1")
    there, here = rig.mount("a"), rig.mount("b")
    for path in "top/middle/bottom", "old", "rival":
        (there / path).mkdir(parents=True)
    os.stat(here / "old")
    (there / "old").rename(there / "taken")
    assert ctypes.CDLL(None).renameat2(AT_FDCWD, bytes(here / "rival"), AT_FDCWD, bytes(here / "taken"), RENAME_NOREPLACE)
    bottom = os.open(here / "top/middle/bottom", os.O_PATH)
    (there / "top/middle").rename(there / "middle")
    sync(there)
    warming.warm(here)
    for _ in range(3):
        os.stat(".", dir_fd=bottom)
    try:
        os.rename(here / "top", "top", dst_dir_fd=bottom)
    except OSError as error:
        rig.expect(False, f"the rename gave {error.strerror}")
