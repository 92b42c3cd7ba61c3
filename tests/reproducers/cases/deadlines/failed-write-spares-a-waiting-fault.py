"""When a write from a mapped page runs out of time in an outage, programs that are waiting to touch that page go on waiting, and then get it."""
import contextlib
import mmap
import os
import time

TIMEOUT = 120


def run(rig):
    rig.start(latency="5")
    a, sink, mappings = rig.mount("a"), os.memfd_create("sink"), []
    for advice in mmap.MADV_NORMAL, mmap.MADV_RANDOM:
        (a / str(advice)).write_bytes(b"old")
        mappings.append(mmap.mmap(os.open(a / str(advice), os.O_RDONLY), 0, prot=mmap.PROT_READ))
        mappings[-1].madvise(advice)
        assert mappings[-1][:] == b"old"

    def write_then_touch(pages):
        with contextlib.suppress(OSError):
            os.write(sink, pages)
        return pages[:]

    rig.control(down=True)
    time.sleep(3)
    children = []
    for use in write_then_touch, bytes, bytes:
        for pages in mappings:
            if not (child := os.fork()):
                os._exit(use(pages) != b"old")
            children.append(child)
        time.sleep(1)
    time.sleep(45)
    rig.control(down=False)
    statuses = [os.waitpid(child, 0)[1] for child in children]
    rig.expect(not any(statuses), f"the programs ended with {statuses}")
