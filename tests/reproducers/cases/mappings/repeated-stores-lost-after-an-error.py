"""After an fsync has reported that a mapping's stores were lost, the program stores the same bytes again. The next fsync saves them."""
import contextlib
import mmap
import os

from lost_tokens import append_during_stall

SIZE = 1 << 20


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")
    (a / "file").write_bytes(b"." * SIZE)
    here, there = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR | os.O_APPEND)
    pages = mmap.mmap(here, 0)
    os.pwrite(here, b"w", SIZE)
    append_during_stall(rig, "a", there)
    pages[:4] = b"mine"
    try:
        os.fsync(here)
        raise AssertionError("there was no conflict")
    except OSError:
        pass
    for _ in range(3):
        pages[:4] = b"mine"
        with contextlib.suppress(OSError):
            os.fsync(here)
            break
    rig.expect(os.pread(there, 4, 0) == b"mine", "the repeated stores are not in the file")
