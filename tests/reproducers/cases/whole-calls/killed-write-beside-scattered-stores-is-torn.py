"""A killed program's `write` leaves no bytes, even if a mapping has made 40,000 separate stores to the part that it had written."""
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
    file = os.open(a / "f", os.O_RDWR)
    mapping, before = mmap.mmap(file, MIB), os.fstat(file).st_mtime_ns
    writer = subprocess.Popen(["dd", "if=/dev/zero", f"of={a}/f", "bs=512M", "count=1", "conv=notrunc"])
    while os.fstat(file).st_mtime_ns == before:
        time.sleep(0.001)
    mapping[:80000:2] = b"S" * 40000
    ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE_AND_WAIT)
    writer.kill(), writer.wait()
    mapping.flush()
    left = (b / "f").read_bytes().count(b"o")
    rig.expect(left in (0, 512 * MIB - 40000), f"the killed call replaced all but {left} bytes")
