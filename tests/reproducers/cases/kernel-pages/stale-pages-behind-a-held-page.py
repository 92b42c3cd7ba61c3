"""A mount whose daemon is paused or killed shows no old page that lies behind one which the kernel cannot drop without that daemon.

Such a page is one that a fault is waiting for, or one that a mapping has changed.
"""
import mmap
import os
import signal
import time

from outage_stores import commit_beside_mapper

PAGE, PAGES = mmap.PAGESIZE, 3000
HELD, LOOKED_AT = (0, 5, 6, 1500), (1, 7, 1501, PAGES - 1)


def in_child(work):
    if not (child := os.fork()):
        try:
            work()
        finally:
            os._exit(0)
    return child


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    for blow in "paused", "killed":
        for holder in "faults", "stores", "reads":
            name = f"{blow}-{holder}"
            (a / name).write_bytes(b"o" * PAGE * PAGES)
            flags, access = (os.O_RDONLY, mmap.ACCESS_READ) if holder == "reads" else (os.O_RDWR, mmap.ACCESS_WRITE)
            pages = mmap.mmap(os.open(rig.mount(name) / name, flags), 0, access=access)
            pages.madvise(mmap.MADV_RANDOM)
            assert all(pages[page * PAGE] == ord("o") for page in LOOKED_AT)
            for page in HELD if holder == "stores" else ():
                pages[page * PAGE] = ord("s")
            os.write(other := os.open(a / name, os.O_WRONLY), b"n" * PAGE * PAGES)
            rig.pause(name)
            for page in HELD if holder != "stores" else ():
                in_child(lambda: pages[page * PAGE])
            time.sleep(0.2)
            if blow == "killed":
                os.kill(rig.pids[name], signal.SIGKILL)
            # No close waits for a mapping that cannot be written, so its pages must have gone by then.
            closed = os.close(other) if holder == "reads" else commit_beside_mapper(other)
            # Children look, since they may rightly have to wait, or get SIGBUS.
            answer, answers = os.pipe()
            children = [in_child(lambda: os.write(answers, pages[page * PAGE:page * PAGE + 1])) for page in LOOKED_AT]
            time.sleep(1)
            if blow == "paused":
                rig.resume(name)
            for child in children:
                os.waitpid(child, 0)
            if closed:
                closed.result()
            os.close(answers)
            seen = os.read(answer, len(LOOKED_AT))
            rig.expect(seen == (b"n" * len(LOOKED_AT) if blow == "paused" else b""), f"behind {holder} on a {blow} mount, a mapping gave {seen}")
