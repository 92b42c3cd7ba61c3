"""For some seconds after an outage, new calls of `sendfile` on a busy file give EIO after 2 s, though the store answers every request, in 1.5 s.

Cause: a read of pages that follows a failed one on the same file counts as overdue, whatever its thread and page (`repeats` in `fuse/src/requests/queues.rs`).
It then waits for only a second, and its failure both proves the outage anew and makes the next call overdue.
Possible fix: share the deadline only for the pages that have failed, and not from before the thread's start or last failure.
"""
import os
import threading
import time

MIB = 1 << 20


def run(rig):
    rig.start(latency="5")
    (rig.mount("writer") / "file").write_bytes(os.urandom(200 * MIB))
    rig.umount("writer")
    is_down, is_back, failed, callers = threading.Event(), threading.Event(), [], []

    def serve(method, path, headers, forward):
        if method == "GET" and "Range" in headers and is_down.is_set():
            if not is_back.is_set():
                return 503, [], b"<Error><Code>SlowDown</Code></Error>"
            time.sleep(1.5)
        return forward()

    def send(offset, is_late):
        try:
            os.sendfile(os.memfd_create(""), file, offset, 4096)
        except OSError:
            failed.append(is_late)

    def begin():
        offset = 20 * MIB + len(callers) * 7919 * 4096 % (180 * MIB)
        callers.append(threading.Thread(target=send, args=(offset, is_back.is_set())))
        callers[-1].start()

    file = os.open(rig.mount("reader", env=rig.proxy(serve)) / "file", os.O_RDONLY)
    os.pread(file, 1, 0)
    is_down.set(), begin()
    time.sleep(39)
    for step in range(45):
        if step == 25:
            is_back.set()
        begin()
        time.sleep(0.2)
    for caller in callers:
        caller.join()
    rig.expect(not any(failed), f"{sum(failed)} of 20 calls failed that began after the outage")
