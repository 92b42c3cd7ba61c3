"""Calls of `sendfile` that begin after an outage succeed on a store that takes 1.5 s, though earlier ones on the same file are still failing."""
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
