"""A rename whose source the kernel has kept gives ENOENT if another mount takes that away before the target is looked up."""
import ctypes
import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import cached
from rename_rivals import AT_FDCWD, NOREPLACE, libc


def move(source, target):
    os.rename(source, target)


def remove_and_make(source, target):
    os.unlink(source)
    target.write_text("another file")


# One rename at a time can go between directories.
RACES = {"plain": ("to", 0, move), "exclusive": ("to", NOREPLACE, move), "other": ("to", NOREPLACE, remove_and_make), "namesake": ("below/from", NOREPLACE, move)}


def rename(source, target, flags):
    return ctypes.get_errno() if libc.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), flags) else 0


def run(rig):
    rig.start(latency="1")
    there = rig.mount("a")
    for case in RACES:
        (there / case / "below").mkdir(parents=True)
        (there / case / "from").write_text(case)
    here = cached.mount(rig, "b")
    with ThreadPoolExecutor(len(RACES)) as pool:
        together = threading.Barrier(len(RACES))
        threads = list(pool.map(lambda _: (together.wait(), threading.get_native_id())[1], RACES))
        cached.warm(here, *(here / case / name for case in RACES for name in ("", "below", "from")))
        rig.pause("b")
        outcomes = {case: pool.submit(rename, here / case / "from", here / case / target, flags) for case, (target, flags, _) in RACES.items()}
        for thread in threads:
            cached.await_request(thread)
        for case, (target, _, rival) in RACES.items():
            rival(there / case / "from", there / case / target)
        rig.resume("b")
    for case, outcome in outcomes.items():
        rig.expect(outcome.result() == errno.ENOENT, f"{case}: the loser got {os.strerror(outcome.result())}")
