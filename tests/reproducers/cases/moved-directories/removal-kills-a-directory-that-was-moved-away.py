"""A directory stays usable on a mount whose `rmdir` or `rename` took its name just after another mount had moved it away."""
import contextlib
import ctypes
import os
import threading
import time

RENAME_EXCHANGE = 2


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    end, number = time.monotonic() + 12, 0
    while time.monotonic() < end and not rig.findings:
        number += 1
        here, there = a / str(number), b / str(number)
        for name in "new", "target", "other":
            (here / name).mkdir(parents=True)
        held, parent = os.open(here / "target", os.O_RDONLY), os.open(there, os.O_RDONLY)
        os.listdir(parent)
        swap = threading.Thread(target=ctypes.CDLL(None).renameat2, args=(parent, b"target", parent, b"other", RENAME_EXCHANGE))
        swap.start()
        time.sleep(number % 7 * 0.0004)
        with contextlib.suppress(OSError):
            os.rmdir(here / "target") if number % 2 else os.rename(here / "new", here / "target")
        swap.join()
        (there / "other/file").touch()
        names = os.listdir(here / "other")
        rig.expect(names == ["file"], f"after {'an rmdir' if number % 2 else 'a rename'}, a directory with one file lists {names}")
        os.close(held), os.close(parent)
