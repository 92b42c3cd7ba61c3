"""On a mount that lapses, the close of a file that it has only read succeeds, even if another mount had just changed that file.

So does the close of a descriptor with O_RDWR that has only locked and read. That of a file whose change the lapse has taken fails.
"""
import contextlib
import fcntl
import os
import signal
import threading
import time

from held_logs import HeldLog

TIMEOUT = 120


def closes(file):
    with contextlib.suppress(OSError):
        os.close(os.dup(file))
        return True


def run(rig):
    rig.start(latency="40")
    log = HeldLog(rig)
    # The steward's change is lost with its deputy, which is the first to join it.
    b, _, a, frozen = rig.mount("b", env=log.env), rig.mount("deputy"), rig.mount("a"), rig.mount("frozen")
    rig.mount("spare"), rig.mount("another")
    (a / "carried").write_text("text"), (frozen / "written").write_text("text")
    carried = os.open(frozen / "carried", os.O_RDONLY)
    os.chmod(a / "carried", 0o600), os.fstat(carried)
    rig.pause("frozen")
    thaw_at = time.monotonic() + 38

    for name in "writable", "contested":
        (a / name).write_text("text")
    writable, contested = os.open(b / "writable", os.O_RDWR), os.open(b / "contested", os.O_RDONLY)
    fcntl.flock(writable, fcntl.LOCK_SH), fcntl.flock(writable, fcntl.LOCK_UN)
    log.hold()
    os.fchmod(contested, 0o600)
    rig.pause("b"), os.kill(rig.pids["deputy"], signal.SIGKILL)
    os.chmod(a / "contested", 0o640)
    os.fsync(os.open(a / "contested", os.O_RDONLY))
    closer = threading.Thread(target=lambda: rig.expect(closes(writable), "the close of an unused O_RDWR descriptor failed during the lapse"))
    closer.start()
    log.release(), rig.resume("b")
    time.sleep(4)
    closer.join()
    rig.expect(closes(writable), "the close of an unused O_RDWR descriptor failed after the lapse")
    rig.expect(not closes(contested), "close succeeded for a file whose change was lost")

    while time.monotonic() < thaw_at:
        (a / "busy").write_text("text"), time.sleep(1)
    rig.resume("frozen")
    time.sleep(3)
    rig.expect(closes(carried), "close failed for a file that only another mount had changed")
