"""A read() from one mount, whose buffer is a shared mapping of a file on another, returns its full count. If that file is mapped a second time meanwhile,
the bytes never reach it, and fsync succeeds. Any direct read that the target's daemon does not serve does the same.

Cause: the kernel drops a file's pages at each mmap of a direct handle, even those that a read has pinned. The target's daemon never sees the bytes.
Fix: none is known outside the kernel, while handles are direct (journal/bugs/read-into-mapping-lost.md).
"""
import mmap
import os
import threading
import time

PART = 1 << 20


def run(rig):
    rig.start(latency="5")
    a, b, data = rig.mount("a"), rig.mount("b"), os.urandom(PART)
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
