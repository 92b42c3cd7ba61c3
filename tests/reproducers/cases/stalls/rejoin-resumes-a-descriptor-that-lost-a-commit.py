"""After `tarn rejoin`, a descriptor whose commit the lapse has lost goes on failing, even once an fsync through another has reported that.

So does one whose mapping was stored to. The control is a descriptor whose commit had been stored.
"""
import fcntl
import mmap
import os
import signal
import time

from held_logs import HeldLog


def works(call, *arguments):
    try:
        call(*arguments)
    except OSError:
        return False
    return True


def run(rig):
    rig.start(latency="5")
    log = HeldLog(rig)
    # The steward's commit is lost with its deputy, which is the first to join it.
    a, _, b = rig.mount("a", "--async-close", env=log.env), rig.mount("deputy"), rig.mount("b")
    for name in "lock", "lost", "mapped", "stored":
        (b / name).write_text("old")
    lock, lost, mapped, stored = (os.open(a / name, os.O_RDWR) for name in ("lock", "lost", "mapped", "stored"))
    fcntl.flock(lock, fcntl.LOCK_SH)
    os.write(stored, b"new"), os.fsync(stored)
    pages = mmap.mmap(mapped, 0)
    pages[:] = b"new"
    log.hold()
    os.write(lost, b"new"), os.close(os.dup(lost))
    with log.stall(a):
        os.kill(rig.pids["deputy"], signal.SIGKILL)
        back_at = time.monotonic() + 33
        fcntl.flock(os.open(b / "lock", os.O_RDONLY), fcntl.LOCK_EX)
        assert (b / "lost").read_text() == "old", "the commit was stored before the pause"
        time.sleep(max(0, back_at - time.monotonic()))
    rig.tarn("rejoin", a, check=True)
    works(fcntl.flock, lock, fcntl.LOCK_UN)
    rig.expect(not works(os.fsync, os.open(a / "lost", os.O_RDONLY | os.O_NONBLOCK)), "no fsync has reported the loss")
    for name, file in ("lost", lost), ("mapped", mapped):
        for _ in range(2):
            rig.expect(not works(os.pwrite, file, b"!", 3) and not works(os.fsync, file), f"the {name} file's descriptor works again")
    rig.expect(works(os.pwrite, stored, b"!", 3) and works(os.fsync, stored), "the control does not work again")
    rig.expect((b / "stored").read_text() == "new!", "the control's write is missing")
    rig.expect(all(b"!" not in (b / name).read_bytes() for name in ("lost", "mapped")), "a refused write has landed")
