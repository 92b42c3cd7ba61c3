"""In an outage, fsync fails in time though a fault on its file is waiting. It has the file's lock meanwhile, which a read needs too."""
import contextlib
import errno
import mmap
import os
import threading
import time

from rig import may_fail

TIMEOUT, OUTAGE = 120, 55


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "file").write_bytes(b"." * 10000)
    file = os.open(b / "file", os.O_RDWR)
    os.pwrite(file, b"unsaved", 10000)
    pages = mmap.mmap(file, 4096, prot=mmap.PROT_READ)
    assert pages[:1] == b"."

    def sync():
        with contextlib.suppress(OSError):
            os.fsync(file)

    rig.control(down=True)
    syncing = threading.Thread(target=sync)
    syncing.start()
    time.sleep(3)
    threading.Thread(target=may_fail(os.write, errno.EFAULT), args=(os.memfd_create("sink"), pages)).start()
    syncing.join(OUTAGE - 3)
    rig.expect(not syncing.is_alive(), f"fsync is still waiting after {OUTAGE} s")
    rig.control(down=False)
