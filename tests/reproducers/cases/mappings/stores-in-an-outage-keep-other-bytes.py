"""Very many stores that are written back while the store is down are all saved, and keep what was written between them. Another mount's later write replaces those beneath it."""
import ctypes
import mmap
import os
import subprocess
import time

SIZE = 4 << 20


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a")
    expected = bytearray(b"." * SIZE)
    (a / "file").write_bytes(expected)
    # It starts first, since a process that closes the file has the kernel write its pages back.
    waker = subprocess.Popen(["sh", "-c", f"read go; sleep 8; kill -CONT {rig.pids['store']}"], stdin=subprocess.PIPE, bufsize=0)
    here = os.open(a / "file", os.O_RDWR)
    os.pwrite(here, b"a" * 100, SIZE - 5000)
    pages = mmap.mmap(here, 0)
    pages[::2] = b"m" * (SIZE // 2)
    rig.pause("store")
    waker.stdin.write(b"\n")
    time.sleep(3)
    ctypes.CDLL(None).sync_file_range(here, ctypes.c_long(0), ctypes.c_long(0), 7)
    waker.wait()
    there = os.open(b / "file", os.O_WRONLY)
    os.pwrite(there, b"b" * (SIZE // 2), 0), os.close(there)
    pages.close(), os.close(here)
    expected[-5000:-4900], expected[::2] = b"a" * 100, b"m" * (SIZE // 2)
    expected[:SIZE // 2] = b"b" * (SIZE // 2)
    found = (b / "file").read_bytes()
    rig.expect(found == expected, f"{sum(x != y for x, y in zip(found, expected))} bytes are wrong")
