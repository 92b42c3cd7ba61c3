"""Once an fsync has reported that a file lost writes, stores to it are saved again, even while another program has it mapped and makes no fsync.

The kernel writes pages back through whichever descriptor was mapped last, which may be that other program's.
"""
import contextlib
import mmap
import os

from lost_tokens import append_during_stall

SIZE = 1 << 20


def saves_again(rig, a, b, name, mappers):
    (a / name).write_bytes(b"." * SIZE)
    files = [os.open(a / name, os.O_RDWR) for _ in range(mappers)]
    mappings = [mmap.mmap(file, 0) for file in files]
    there = os.open(b / name, os.O_RDWR | os.O_APPEND)
    os.pwrite(files[0], b"w", SIZE)
    append_during_stall(rig, "a", there)
    mappings[0][:4] = b"mine"
    with contextlib.suppress(OSError):
        os.close(os.dup(files[0]))
        raise AssertionError("there was no conflict")
    for _ in range(5):
        mappings[0][:4] = b"mine"
        with contextlib.suppress(OSError):
            os.fsync(files[0])
            return os.pread(there, 4, 0) == b"mine"
    return False


def run(rig):
    rig.start(latency="0")
    b, a = rig.mount("b"), rig.mount("a")
    assert saves_again(rig, a, b, "alone", 1), "even a program that is alone cannot save its stores again"
    rig.expect(saves_again(rig, a, b, "shared", 2), "five fsyncs in a row failed, after one loss")
