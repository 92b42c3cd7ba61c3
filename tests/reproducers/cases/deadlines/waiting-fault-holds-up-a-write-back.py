"""In an outage, a call that has dirty pages written back fails in time though a fault on its file is waiting. An unlock goes on after the outage."""
import contextlib
import errno
import fcntl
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
    fcntl.flock(file, fcntl.LOCK_SH)
    pages = mmap.mmap(file, 4096, prot=mmap.PROT_READ)
    assert pages[:1] == b"."

    def change_mode():
        with contextlib.suppress(OSError):
            os.fchmod(file, 0o600)

    rig.control(down=True)
    time.sleep(3)
    threading.Thread(target=may_fail(os.write, errno.EFAULT), args=(os.memfd_create("sink"), pages)).start()
    time.sleep(1)
    changing, unlocking = threading.Thread(target=change_mode), threading.Thread(target=fcntl.flock, args=(file, fcntl.LOCK_UN))
    changing.start(), unlocking.start()
    changing.join(OUTAGE - 4)
    rig.expect(not changing.is_alive(), f"fchmod is still waiting after {OUTAGE} s")
    rig.control(down=False)
    unlocking.join(30)
    rig.expect(not unlocking.is_alive(), "the unlock is still waiting after the outage")
