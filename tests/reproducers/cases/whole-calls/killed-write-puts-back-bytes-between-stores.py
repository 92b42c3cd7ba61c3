"""A killed `write` is taken back from between 40,000 stores: to earlier writes and stores that are not yet committed, and to what another mount has written."""
import ctypes
import mmap
import os
import subprocess
import sys
import time

MIB = 1 << 20
SIZE = 512 * MIB
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
WRITER = f"import os, sys; file = os.open(sys.argv[1], os.O_WRONLY); print(flush=True); input(); os.write(file, bytes({SIZE}))"


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").write_bytes(b"o" * SIZE)
    # It starts first, since its `exec` would commit.
    writer = subprocess.Popen([sys.executable, "-c", WRITER, a / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    writer.stdout.readline()
    file, there = os.open(a / "f", os.O_RDWR), os.open(b / "f", os.O_WRONLY)
    mapping, expected = mmap.mmap(file, MIB), bytearray(b"o" * MIB)

    def store(where, byte):
        mapping[where] = expected[where] = byte * len(expected[where])
        ctypes.CDLL(None).sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE_AND_WAIT)

    store(slice(30000, 50000, 7), b"F")
    os.pwrite(there, b"b" * 20000, 40000), os.close(there)
    os.pwrite(file, b"e" * 20000, 0)
    expected[:20000], expected[40000:60000] = b"e" * 20000, b"b" * 20000
    store(slice(35000, 55000, 11), b"G")
    before = os.fstat(file).st_mtime_ns
    writer.stdin.write(b"\n")
    while os.fstat(file).st_mtime_ns == before:
        time.sleep(0.001)
    store(slice(0, 80000, 2), b"S")
    writer.kill(), writer.wait()
    mapping.flush()
    found = (b / "f").read_bytes()
    is_whole = found.count(0) == SIZE - 40000
    rig.expect(is_whole or found == expected.ljust(SIZE, b"o"), f"the killed call left {found.count(0)} bytes, or the wrong ones were put back")
