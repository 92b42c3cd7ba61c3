"""Stores that are written back in an outage are saved unless another mount has changed those very bytes, whichever call first meets its commit.

If it has, `msync` fails and that mount's bytes stay. The pause keeps the daemon from getting the stores while it still has its read lease.
"""
import mmap
import os
import random
import time

from outage_stores import commit_beside_mapper

SIZE = 256 << 10
OURS, THEIRS = range(0, SIZE, 100), range(50, SIZE, 100)


def flip(pages, places, bits):
    for at in places:
        pages[at] ^= bits


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    expected = {name: bytearray(random.Random(name).randbytes(SIZE)) for name in ("synced", "read", "written", "contested")}
    for name, data in expected.items():
        (a / name).write_bytes(data)
    (a / "sparse").touch()
    os.truncate(a / "sparse", SIZE)
    expected["sparse"] = bytearray(SIZE)
    files = {name: os.open(b / name, os.O_RDWR) for name in expected}
    mappings = {name: mmap.mmap(file, 0) for name, file in files.items()}
    for pages in mappings.values():
        flip(pages, OURS, 1)
    others = {}
    for name, data in expected.items():
        places = [*THEIRS, OURS[1000]] if name == "contested" else THEIRS
        other = os.open(a / name, os.O_RDWR)
        others[other] = mmap.mmap(other, 0)
        flip(others[other], places, 2)
        os.pread(other, SIZE, 0)  # This has the pages written back.
        flip(data, places, 2)
        flip(data, [] if name == "contested" else OURS, 1)
    rig.pause("b")
    closed = commit_beside_mapper(*others)
    rig.control(down=True)
    time.sleep(2)
    rig.resume("b")
    time.sleep(10)
    rig.control(down=False)
    rig.expect(os.pread(files["read"], SIZE, 0) == expected["read"], "a read does not show both mounts' stores")
    os.pwrite(files["written"], b"w", 25)
    expected["written"][25:26] = b"w"
    closed.result()
    for name, pages in mappings.items():
        try:
            pages.flush()
            rig.expect(name != "contested", "msync succeeded for a store to a byte that the other mount has changed")
        except OSError as error:
            rig.expect(name == "contested", f"msync of '{name}' failed: {error.strerror}")
        rig.expect((a / name).read_bytes() == expected[name], f"'{name}' has the wrong bytes")
