"""The `fsync` of scattered stores gets its turn, and keeps both sides, while another mount keeps committing to the same pages."""
import ctypes
import mmap
import os
import random
import threading
import time

SIZE, WRITE_AND_WAIT = 1 << 20, 7


def run(rig):
    rig.start(latency="0")
    a, b = rig.mount("a"), rig.mount("b")
    expected, is_done = bytearray(b"." * SIZE), threading.Event()
    (a / "file").write_bytes(expected)
    here, there = (os.open(mount / "file", os.O_RDWR) for mount in (a, b))
    pages = mmap.mmap(here, 0)
    pages[::8] = expected[::8] = b"a" * (SIZE // 8)
    ctypes.CDLL(None).sync_file_range(here, ctypes.c_long(0), ctypes.c_long(0), WRITE_AND_WAIT)
    commits, end = [], time.monotonic() + 15

    def compete():
        with mmap.mmap(there, 0) as others:
            while not is_done.is_set() and time.monotonic() < end:
                at = random.randrange(1, SIZE, 8)
                others[at] = expected[at] = ord("b")
                os.fsync(there)
                commits.append(at)

    competitor = threading.Thread(target=compete)
    competitor.start()
    time.sleep(0.2)
    began, before = time.monotonic(), len(commits)
    os.fsync(here)
    took, passed = time.monotonic() - began, len(commits) - before
    is_done.set(), competitor.join()
    rig.expect(took < 8, f"the fsync took {took:.1f} s, in which the other mount made {passed} commits")
    rig.expect((b / "file").read_bytes() == expected, "some stores were lost")
