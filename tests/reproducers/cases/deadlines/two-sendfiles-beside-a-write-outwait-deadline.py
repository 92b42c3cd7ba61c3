"""On a mount that is cut off, no call waits much over 40 s if a `write` and two calls of `sendfile` need the same page."""
import contextlib
import os
import threading
import time

FILES = 30


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")

    def call(function, *arguments):
        with contextlib.suppress(OSError):
            function(*arguments)

    callers = []
    for number in range(FILES):
        (a / str(number)).write_bytes(b"x" * 5000)
        written, sent = (os.open(b / str(number), flags) for flags in (os.O_RDWR, os.O_RDONLY))
        os.sendfile(os.memfd_create(""), written, 0, 5000)
        callers.append(threading.Timer(0, call, [os.pwrite, written, b"more", 5000]))
        callers += [threading.Timer(delay, call, [os.sendfile, os.memfd_create(""), sent, 0, 5000]) for delay in (2 + number / 10, 6)]
    rig.cut("b")
    for caller in callers:
        caller.start()
    deadline = time.monotonic() + 50
    for caller in callers:
        caller.join(max(0, deadline - time.monotonic()))
    late = sum(caller.is_alive() for caller in callers)
    rig.expect(not late, f"{late} calls have waited for over 44 s")
