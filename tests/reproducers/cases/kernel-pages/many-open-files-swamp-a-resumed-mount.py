"""A mount that has 60,000 files open and is suspended twice catches up with them in little memory, and the kernel learns their new sizes."""
import ctypes
import os
import resource
import struct
import time

from lock_files import start

PROGRAMS, EACH = 60, 1000
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200
HOLDER = """
import os, sys
files = [os.open(entry.path, os.O_RDONLY) for entry in os.scandir(sys.argv[1])]
print(flush=True)
sys.stdin.read()
"""


def kernels_size(file):
    found = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(file, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, found) == 0
    return struct.unpack_from("Q", found, 40)[0]


def run(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * EACH, 2 * EACH))
    source = rig.home / "source"
    for program in range(PROGRAMS):
        (source / str(program)).mkdir(parents=True)
        for number in range(EACH):
            (source / str(program) / str(number)).touch()
    rig.start("--from", source, latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    holders = [start(HOLDER, a / str(program)) for program in range(PROGRAMS)]
    # A sweep comes to the newest file last.
    (b / "last").touch()
    last = os.open(a / "last", os.O_RDONLY)
    before = most = rig.memory_mb("a")
    for size in 1, 2:
        rig.pause("a")
        (b / "last").write_bytes(b"x" * size)
        rig.resume("a")
        end = time.monotonic() + 60
        while kernels_size(last) != size and time.monotonic() < end:
            most = max(most, rig.memory_mb("a"))
            time.sleep(0.02)
        rig.expect(kernels_size(last) == size, "the kernel never learnt a file's new size")
    rig.expect(most - before < 100, f"the daemon grew from {before:.0f} MB to {most:.0f}")
    for holder in holders:
        holder.kill()
