"""Pages are staged, their mount stalls, and another writes among their stores. Every byte of both is saved, and a byte that both have changed has the later value."""
import mmap
import os
import random
import threading

SIZES = 100, 4096, 70_000, 3 << 20, 10 << 20


def run(rig):
    rig.start(latency="3")
    b, a, dice, files = rig.mount("b"), rig.mount("a"), random.Random(1), []

    def store(file, pages, expected):
        for place in range(dice.randrange(0, 90, 2), len(pages), 1000):
            pages[place] = expected[place] = (expected[place] + 1) % 256
        os.pread(file, len(pages), 0)  # This has the pages written back.

    for name, size, then in ((f"{then}-{size}", size, then) for size in SIZES for then in ("syncs", "stores", "clashes") if size < 1 << 20 or then == "syncs"):
        (b / name).write_bytes(theirs := bytearray(dice.randbytes(size)))
        pages, expected = mmap.mmap(file := os.open(a / name, os.O_RDWR), 0), theirs.copy()
        pages[98] = expected[98] = expected[98] ^ 1
        store(file, pages, expected), store(file, pages, expected)
        files.append((name, then, file, pages, expected, theirs))
    rig.pause("a")
    (timer := threading.Timer(5, rig.resume, ["a"])).start()
    for name, then, _, _, expected, theirs in files:
        with open(b / name, "r+b") as other:
            for place in [*dice.sample(range(1, len(theirs), 2), 30), *[98] * (then == "clashes")]:
                expected[place] = theirs[place] = theirs[place] ^ 2
                os.pwrite(other.fileno(), theirs[place:place + 1], place)
    timer.join()
    for name, then, file, pages, expected, _ in files:
        if then == "stores":
            store(file, pages, expected)
        try:
            pages.flush()
        except OSError:
            rig.expect(False, f"{name}: msync failed")
        rig.expect((b / name).read_bytes() == expected, f"{name} has the wrong bytes")
    rig.tarn("fsck", "--data", rig.url, check=True)
