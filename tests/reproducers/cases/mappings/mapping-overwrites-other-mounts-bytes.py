"""Stores through a mapping change only the bytes that were stored. What another mount writes or stores elsewhere in the same page is kept, and is shown,
whether the page is dirty then, has been written back and not committed, or is being committed at that very moment.
"""
import mmap
import os
import threading

ROUNDS = 200


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    for state in "dirty", "written back":
        (a / state).write_bytes(b"." * 8192)
        here, there = os.open(a / state, os.O_RDWR), os.open(b / state, os.O_WRONLY)
        pages, expected = mmap.mmap(here, 0), bytearray(b"." * 8192)
        pages[10] = pages[30] = expected[10] = expected[30] = ord("m")
        if state == "written back":
            os.pread(here, 1, 0)
        for offset in 20, 4000:
            os.pwrite(there, b"w", offset), os.fsync(there)
            expected[offset] = ord("w")
            rig.expect(os.pread(here, 8192, 0) == pages[:] == expected, f"a page that is {state} hides another mount's write")
        pages.flush()
        rig.expect((b / state).read_bytes() == expected, f"a page that was {state} has replaced another mount's write")

    (a / "shared").write_bytes(bytes(4096))

    def store(mount, first):
        file = os.open(mount / "shared", os.O_RDWR)
        pages = mmap.mmap(file, 0)
        for offset in range(first, 2 * ROUNDS, 2):
            pages[offset] = 1
            os.fsync(file)

    storers = [threading.Thread(target=store, args=it) for it in [(a, 0), (b, 1)]]
    [it.start() for it in storers], [it.join() for it in storers]
    left = (a / "shared").read_bytes().count(1)
    rig.expect(left == 2 * ROUNDS, f"{left} of {2 * ROUNDS} synced stores by two mounts into one page are left")
