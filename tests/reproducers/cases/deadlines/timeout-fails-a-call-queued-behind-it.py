"""In an outage, an fsync fails after a few seconds if it has waited behind another of the same file, whose 40 s are up.

The kernel sends nothing while a call waits for the file's lock, and its request does not say when it began (journal/bugs/timeout-fails-a-call-that-has-just-begun.md).
"""
import contextlib
import os
import threading
import time

TIMEOUT = 120


def run(rig):
    rig.start(latency="5")
    file = os.open(rig.mount("a") / "file", os.O_WRONLY | os.O_CREAT)
    os.write(file, b"unsaved")
    rig.control(down=True)
    time.sleep(3)

    def sync():
        with contextlib.suppress(OSError):
            os.fsync(file)

    threading.Thread(target=sync).start()
    threading.Timer(46, lambda: rig.control(down=False)).start()
    time.sleep(35)
    began = time.monotonic()
    try:
        os.fsync(file)
    except OSError as error:
        rig.expect(False, f"an fsync failed after {time.monotonic() - began:.0f} s: {error.strerror}")
