"""A large `write` is taken back because its program was killed. What another program has stored meanwhile, through a mapping of that range, stays."""
import mmap
import os
import time

SIZE = 128 << 20
PLACES = 100, SIZE - 100


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").write_bytes(b"o" * SIZE)
    file = os.open(a / "f", os.O_RDWR)
    pages, new = mmap.mmap(file, 0), b"n" * SIZE
    before = os.fstat(file).st_mtime_ns
    if (child := os.fork()) == 0:
        os.write(os.open(a / "f", os.O_WRONLY), new)
        os._exit(0)
    while os.fstat(file).st_mtime_ns == before:
        time.sleep(0.001)
    for place in PLACES:
        pages[place] = ord("m")
        os.pread(file, 1, place)  # This has the page written back.
    os.kill(child, 9), os.waitpid(child, 0)
    pages.flush()
    saved = (b / "f").read_bytes()
    written = saved.count(b"n")
    rig.expect(written == 0 or written >= SIZE - len(PLACES), f"the file has {written} bytes of a write of {SIZE}")
    rig.expect(written or all(saved[place] == ord("m") for place in PLACES), "the stores were taken back with the write")
