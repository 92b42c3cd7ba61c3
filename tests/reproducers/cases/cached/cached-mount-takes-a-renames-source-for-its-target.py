"""Nothing need come between the lookups of two calls on a cached mount. A rename's source must not be taken for a target, and hidden."""
import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

import cached
from rename_rivals import AT_FDCWD, NOREPLACE, libc


def run(rig):
    rig.start(latency="1")
    there = rig.mount("a")
    for directory in "old", "new", "done":
        (there / directory).mkdir()
    (there / "old/job").touch(), (there / "new/job").touch()
    here = cached.mount(rig, "b")
    directories = [here, here / "old", here / "new", here / "done"]
    with ThreadPoolExecutor(1) as mover:
        cached.warm(*directories)
        os.close(mover.submit(os.open, here / "old/job", os.O_PATH).result())
        os.unlink(here / "old/job")
        cached.warm(*directories)
        paths = AT_FDCWD, bytes(here / "new/job"), AT_FDCWD, bytes(here / "done/job")
        error = mover.submit(lambda: libc.renameat2(*paths, NOREPLACE) and ctypes.get_errno()).result()
    rig.expect(not error and (there / "done/job").exists(), f"the rename gave {os.strerror(error)}")
