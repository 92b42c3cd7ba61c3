"""A sendfile that begins during a stall, and after another mount's close, sends the whole of the new file.

That goes for a mount that is paused or cut off, and for a file that had pages there, or only an idle descriptor, which needs no read lease.
"""
import os
import threading
import time

OLD, NEW = b"old", b"new and longer"


def send(file):
    sent = os.memfd_create("sent")
    return os.pread(sent, os.sendfile(sent, file, 0, 100), 0)


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for fault, strike, mend in ("paused", rig.pause, rig.resume), ("cut off", rig.cut, rig.heal):
        for has_pages in False, True:
            name = f"{fault} {'with' if has_pages else 'without'} pages"
            (a / name).write_bytes(OLD)
            file = os.open(b / name, os.O_RDONLY)
            assert not has_pages or send(file) == OLD
            time.sleep(0 if has_pages else 6)
            strike("b")
            (a / name).write_bytes(NEW)
            mending = threading.Timer(1, mend, ["b"])
            mending.start()
            sent = send(file)
            rig.expect(sent == NEW, f"{name}: sendfile sent {sent}")
            mending.join()
            os.close(file)
