"""A synchronous append returns even if, while it is being saved, a program on its mount opens the file with `O_WRONLY | O_DSYNC`, and another mount appends."""
import fcntl
import os
import threading
import time


def run(rig):
    rig.start(latency="2")
    is_holding, is_held, is_released = threading.Event(), threading.Event(), threading.Event()

    def hold(method, path, headers, forward):
        if is_holding.is_set() and method == "PUT" and int(headers["Content-Length"]) > 100_000:
            is_held.set()
            is_released.wait(20)
        return forward()

    record = os.urandom(500_000)
    b, a = rig.mount("b"), rig.mount("a", env=rig.proxy(hold))
    (a / "log").touch()
    reading = os.open(a / "log", os.O_RDONLY)
    # Once an append has come through the kernel's pages, no notification raises the size beside such a handle.
    with open(os.open(a / "log", os.O_WRONLY | os.O_DSYNC), "wb") as switched:
        fcntl.fcntl(switched, fcntl.F_SETFL, os.O_APPEND)
        switched.write(b"first")
    flags = os.O_WRONLY | os.O_APPEND | os.O_DSYNC
    writers = [threading.Thread(target=os.write, args=(os.open(mount / "log", flags), data), daemon=True) for mount, data in ((a, record), (b, b"other"))]
    time.sleep(0.5)  # for the release of that handle
    is_holding.set()
    writers[0].start()
    assert is_held.wait(20)
    os.open(a / "log", os.O_WRONLY | os.O_DSYNC)
    writers[1].start()
    writers[1].join(1)
    is_released.set()
    for writer in writers:
        writer.join(45)
        if writer.is_alive():
            return rig.expect(False, "an append has not returned in 45 s")
    rig.expect((sent := os.sendfile(os.memfd_create("sent"), reading, 0, 1 << 20)) == len(record) + 10, f"sendfile sent {sent} bytes")
