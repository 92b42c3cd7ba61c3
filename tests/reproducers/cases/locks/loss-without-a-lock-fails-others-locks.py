"""A descriptor that has lost writes with its daemon keeps others from locking its file only if that file was locked."""
import fcntl
import os
import signal
import time

from lost_extensions import rejoin


def can_lock(file):
    try:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError:
        return False
    return True


def run(rig):
    rig.start()
    mount, pid_file = rig.mount("a", "--restart"), rig.home / "a.pid"
    losers = {name: os.open(mount / name, os.O_CREAT | os.O_WRONLY) for name in ("plain", "locked")}
    readers = {name: os.open(mount / name, os.O_RDONLY) for name in losers}
    assert can_lock(losers["locked"])
    for loser in losers.values():
        os.write(loser, b"lost")
    for _ in range(2):
        os.kill(daemon := int(pid_file.read_text()), signal.SIGKILL)
        while int(pid_file.read_text()) == daemon:
            time.sleep(0.01)
        rejoin(rig)
        rig.expect(can_lock(readers["plain"]), "a descriptor that had lost nothing could not lock")
        rig.expect(not can_lock(losers["plain"]), "a descriptor that had lost writes could lock")
        rig.expect(not can_lock(readers["locked"]), "a file could be locked, though its last holder had lost writes")
