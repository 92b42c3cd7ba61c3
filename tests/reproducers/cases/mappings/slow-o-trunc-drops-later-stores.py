"""While an open with O_TRUNC is held up, another program writes to the emptied file and stores over those bytes. What fsync confirms is in the file."""
import mmap
import os
import threading
import time

SIZE = 8 << 20


def run(rig):
    rig.start(latency="0")
    (rig.mount("first") / "file").write_bytes(os.urandom(SIZE))
    rig.umount("first")
    is_open, is_reading = threading.Event(), threading.Event()

    def hold(method, path, headers, forward):
        if method == "GET" and "pack/" in path and not is_open.is_set():
            is_reading.set(), is_open.wait(8)
        return forward()

    is_open.set()
    a = rig.mount("a", env=rig.proxy(hold))
    file = os.open(a / "file", os.O_RDWR)
    pages = mmap.mmap(file, 0)
    pages.madvise(mmap.MADV_RANDOM)
    is_open.clear()
    # This locks the last page, so that the open cannot finish dropping them.
    threading.Thread(target=os.posix_fadvise, args=(file, SIZE - mmap.PAGESIZE, 0, os.POSIX_FADV_WILLNEED)).start()
    is_reading.wait(5)
    opener = threading.Thread(target=lambda: os.close(os.open(a / "file", os.O_WRONLY | os.O_TRUNC)))
    opener.start()
    time.sleep(1)
    os.pwrite(file, b"w" * mmap.PAGESIZE, 0)
    # A fault in a call fails it, where one in a store would kill us if the truncation came late.
    source, sink = os.pipe()
    os.write(sink, b"mine")
    try:
        is_stored = os.readv(source, [memoryview(pages)[:4]]) == 4
    except OSError:
        is_stored = False
    os.fsync(file)
    is_open.set(), opener.join()
    found = os.pread(file, 5, 0)
    rig.expect(not is_stored or found != b"wwwww", "the write came after the truncation, and the store after that is lost")
