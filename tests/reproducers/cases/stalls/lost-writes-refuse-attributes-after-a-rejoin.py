"""After a rejoin, another program can change the attributes of a file whose uncommitted writes the lapse has lost.

The writer's own change fails, since it would describe the old bytes.
"""
import contextlib
import fcntl
import os
import subprocess
import sys
import time

from lost_extensions import rejoin


def run(rig):
    rig.start(latency="5")
    b, a = rig.mount("b"), rig.mount("a", "--rejoin")
    (a / "file").write_bytes(b"old"), (a / "lock").touch()
    # It starts before the open, since its `exec` would close a duplicate.
    other = subprocess.Popen([sys.executable, "-c", "import os; path = input(); os.setxattr(path, 'user.tag', b'x'); os.chmod(path, 0o600)"],
                             stdin=subprocess.PIPE, text=True)
    file = os.open(a / "file", os.O_WRONLY)
    os.write(file, b"new")
    held = os.open(a / "lock", os.O_RDWR)
    fcntl.flock(held, fcntl.LOCK_EX)
    rig.pause("a")
    lock = os.open(b / "lock", os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX), os.write(lock, b"taken"), os.close(lock)
    rig.resume("a")
    while "has lapsed" not in rig.log("a"):
        time.sleep(0.1)
    # Nothing can be changed under a lock that has been lost.
    with contextlib.suppress(OSError):
        os.close(held)
    rejoin(rig)
    (a / "probe").write_bytes(b"x")
    other.communicate(f"{a / 'file'}\n")
    rig.expect(other.returncode == 0, "another program cannot change the attributes of a file whose writes a lapse has lost")
    with contextlib.suppress(OSError):
        os.utime(file, (7, 7))
    rig.expect((b / "file").stat().st_mtime != 7, "the old bytes have the time that was meant for the lost ones")
