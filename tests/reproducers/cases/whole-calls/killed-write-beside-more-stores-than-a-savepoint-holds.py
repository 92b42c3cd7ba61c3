"""A killed program's `write` is not torn, even if it has replaced uncommitted bytes among which a mapping then makes 100,000 separate stores."""
import ctypes
import mmap
import os
import subprocess
import time

MIB = 1 << 20
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").write_bytes(b"o" * 512 * MIB)
    # A program that was started later would close its copy of the descriptor, and so commit.
    writer = subprocess.Popen(["sh", "-c", 'read go; exec dd if=/dev/zero of="$0" bs=512M count=1 conv=notrunc', a / "f"], stdin=subprocess.PIPE, bufsize=0)
    file = os.open(a / "f", os.O_RDWR)
    mapping = mmap.mmap(file, MIB)
    os.pwrite(file, b"o" * MIB, 0)
    before = os.fstat(file).st_mtime_ns
    writer.stdin.write(b"\n")
    while os.fstat(file).st_mtime_ns == before:
        time.sleep(0.001)
    mapping[:200000:2] = b"S" * 100000
    ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE_AND_WAIT)
    writer.kill(), writer.wait()
    mapping.flush()
    left = (b / "f").read_bytes().count(b"o")
    rig.expect(left in (0, 512 * MIB - 100000), f"the killed call replaced all but {left} bytes")
