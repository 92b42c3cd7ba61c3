"""Under a daemon that may not trace its callers, appends succeed while `sendfile` or a mapping is reading the end of their log."""
import ctypes
import os
import threading

RECORD, RECORDS = b"r" * 1000, 200


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a", prefix=rig.without_tracing())
    log, sink = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.open("/dev/null", os.O_WRONLY)
    write, is_done = ctypes.CDLL(None).write, threading.Event()  # Python's own would try again after EINTR.

    def serve():
        with open(a / "log", "rb") as file:
            os.sendfile(sink, file.fileno(), max(0, os.fstat(log).st_size - len(RECORD)), len(RECORD))

    def follow():
        while not is_done.is_set():
            serve()

    failed = 0
    for _ in range(RECORDS):
        failed += write(log, RECORD, len(RECORD)) != len(RECORD)
        serve()
    rig.expect(not failed, f"{failed} of {RECORDS} appends failed after a sendfile")
    follower = threading.Thread(target=follow)
    follower.start()
    failed = sum(write(log, RECORD, len(RECORD)) != len(RECORD) for _ in range(10 * RECORDS))
    is_done.set(), follower.join()
    rig.expect(not failed, f"{failed} of {10 * RECORDS} appends failed beside a sendfile")
