"""While the store is down, a write from a mapping fails after about 40 s, and so do other calls on the mapped file."""
import contextlib
import mmap
import os
import threading
import time

TIMEOUT, OUTAGE, BOUND = 120, 55, 45


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    sink, files, waits = os.memfd_create("sink"), {}, {}
    for name in "alone", "mapped":
        (a / name).write_bytes(b"." * 10000)
        files[name] = os.open(b / name, os.O_RDWR)
        os.pwrite(files[name], b"unsaved", 10000)
    pages = mmap.mmap(files["mapped"], 4096, prot=mmap.PROT_READ)
    assert pages[:1] == b"."

    def timed(name, call, *args):
        start = time.monotonic()
        with contextlib.suppress(OSError):
            call(*args)
        waits[name] = time.monotonic() - start

    # The kernel copies from the mapping, so that a bad page is an error and not SIGBUS.
    calls = [("an fsync alone", os.fsync, files["alone"]), ("an fsync beside a fault", os.fsync, files["mapped"]), ("a write from the mapping", os.write, sink, pages),
             ("a sendfile beside a fault", os.sendfile, sink, files["mapped"], 0, 100), ("a read beside a fault", os.pread, files["mapped"], 100, 0)]
    rig.control(down=True)
    threads = [threading.Thread(target=timed, args=call) for call in calls]
    for thread in threads:
        thread.start()
        time.sleep(1.5)
    time.sleep(OUTAGE - 7.5)
    rig.control(down=False)
    for thread in threads:
        thread.join()
    assert waits["an fsync alone"] < BOUND, f"the control failed: {waits}"
    for name, seconds in waits.items():
        rig.expect(seconds < BOUND, f"{name} waited {seconds:.0f} s in an outage of {OUTAGE} s")
