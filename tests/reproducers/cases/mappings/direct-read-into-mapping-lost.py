"""A read() from one mount reaches the file on another whose shared mapping is its buffer, even if that file is mapped a second time meanwhile."""
import mmap
import os
import threading
import time

PART = 1 << 20


def run(rig, prefix=()):
    rig.start(latency="5")
    a, b, data = rig.mount("a"), rig.mount("b", prefix=prefix), os.urandom(PART)
    (b / "source").write_bytes(data)
    source, target = os.open(b / "source", os.O_RDONLY), os.open(a / "target", os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, 2 * PART)
    os.fsync(target)
    pages = mmap.mmap(target, PART)
    rig.pause("b")
    reader = threading.Thread(target=os.preadv, args=(source, [pages], 0))
    reader.start()
    time.sleep(0.3)
    mmap.mmap(target, PART, offset=PART)
    rig.resume("b")
    reader.join()
    os.fsync(target)
    rig.expect(os.pread(target, PART, 0) == data, "the bytes that were read never reached the mapped file")
