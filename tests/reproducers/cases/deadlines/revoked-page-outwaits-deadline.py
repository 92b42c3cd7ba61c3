"""While the store is down, a sendfile of pages that had been cached fails after about 40 s, and so does an fsync of that file that began before it.
Those pages are revoked as the read lease ends, but only a mapping's request for one may wait without limit.
"""
import contextlib
import os
import threading
import time

TIMEOUT, OUTAGE, BOUND = 120, 55, 45


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    sink, files, waits = os.memfd_create("sink"), {}, {}
    for name in "alone", "read", "written":
        (a / name).write_bytes(b"." * 10000)
        files[name] = os.open(b / name, os.O_RDONLY if name == "read" else os.O_RDWR)
        if name != "read":
            os.pwrite(files[name], b"unsaved", 10000)
        os.sendfile(sink, files[name], 0, 10000)

    def timed(name, call, *args):
        start = time.monotonic()
        with contextlib.suppress(OSError):
            call(*args)
        waits[name] = time.monotonic() - start

    calls = [("an fsync alone", os.fsync, files["alone"]), ("an fsync beside a sendfile", os.fsync, files["written"])]
    calls += [(f"sendfile of a file that was {name}", os.sendfile, sink, files[name], 0, 10000) for name in ("read", "written")]
    rig.control(down=True)
    threads = [threading.Thread(target=timed, args=call) for call in calls]
    for thread in threads:
        thread.start()
        time.sleep(1.5)
    time.sleep(OUTAGE - 6)
    rig.control(down=False)
    for thread in threads:
        thread.join()
    assert waits["an fsync alone"] < BOUND, f"the control failed: {waits}"
    for name, seconds in waits.items():
        rig.expect(seconds < BOUND, f"{name} waited {seconds:.0f} s in an outage of {OUTAGE} s")
