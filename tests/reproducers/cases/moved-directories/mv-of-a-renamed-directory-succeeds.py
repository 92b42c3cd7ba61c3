"""`mv src/new out/new` succeeds after another mount has renamed that directory to `src/new`, and a `RENAME_NOREPLACE` onto it gives `EEXIST`."""
import ctypes
import errno
import os
import subprocess
import time

from held_logs import sync

AT_FDCWD, RENAME_NOREPLACE = -100, 1
libc = ctypes.CDLL(None, use_errno=True)


def move(top):
    return subprocess.run(["mv", "src/new", "out/new"], cwd=top, capture_output=True, text=True, check=False).stderr.strip()


def move_onto(top):
    assert libc.renameat2(AT_FDCWD, bytes(top / "out"), AT_FDCWD, bytes(top / "src/new"), RENAME_NOREPLACE)
    return "" if ctypes.get_errno() == errno.EEXIST else f"a rename onto it gave {errno.errorcode[ctypes.get_errno()]}"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for number, call in enumerate([move, move_onto] * 3):
        there, here = a / str(number), b / str(number)
        (there / "src/old").mkdir(parents=True), (there / "out").mkdir()
        os.stat(here / "src/old")
        (there / "src/old").rename(there / "src/new")
        sync(a)
        time.sleep(1.1)
        for _ in range(3):
            for path in b, here, here / "src", here / "out":
                os.stat(path)
        rig.expect(not (complaint := call(here)), complaint)
