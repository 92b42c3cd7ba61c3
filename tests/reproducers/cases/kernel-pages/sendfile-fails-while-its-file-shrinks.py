"""On a healthy mount, `sendfile` gives `EINTR` while another mount shrinks the file.

Cause: the kernel asks for a page that now lies beyond the end, and the daemon fails that READ.
Fix: answer it with no bytes, and keep the kernel's size from rising until every caller that may have that page has looked at the size.
Seen: only by the history checker. This case held in 13 of 13 runs on Linux 7.3.
"""
import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

SIZE = 1 << 20


def churn(path):
    with open(path, "r+b", 0) as file:
        for _ in range(300):
            os.pwrite(file.fileno(), b"x" * SIZE, 0), os.fsync(file.fileno())
            file.truncate(4096), os.fsync(file.fileno())


def send(rig, path, offset, writer):
    file, sink = os.open(path, os.O_RDONLY), os.memfd_create("sink")
    sendfile = ctypes.CDLL(None, use_errno=True).sendfile
    while not writer.done():
        os.lseek(sink, 0, os.SEEK_SET)
        count = sendfile(sink, file, ctypes.byref(ctypes.c_long(offset)), SIZE)
        if not rig.expect(count >= 0, f"sendfile gave: {os.strerror(ctypes.get_errno())}"):
            return
        rig.expect(0 not in os.pread(sink, count, 0), "sendfile sent zeros")


def run(rig):
    rig.start(latency="1")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").touch()
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(churn, a / "file")
        list(pool.map(lambda offset: send(rig, b / "file", offset, writer), range(0, SIZE, SIZE // 4)))
        writer.result()
