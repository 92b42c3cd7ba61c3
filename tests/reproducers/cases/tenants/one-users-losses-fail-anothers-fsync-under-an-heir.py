"""However many of one user's files have lost writes, an heir reports no loss for the other files that were made between them."""
import os
import resource
import signal
import time

from lost_extensions import rejoin

COUNT = 4300


def run(rig):
    def fails(path):
        file = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            return os.fsync(file)
        except OSError:
            return True
        finally:
            os.close(file)

    def lose():
        for number in range(COUNT):
            os.write(os.open(a / f"lost-{number}", os.O_WRONLY), b"x")

    rig.start(latency="0")
    a = rig.mount("a", "--restart")
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * COUNT,) * 2)
    os.umask(0)
    for number in range(COUNT):
        os.mknod(a / f"lost-{number}", 0o666), os.mknod(a / f"sound-{number}")
    rig.tenant(2000, lose)
    os.kill(rig.pids["a"], signal.SIGKILL)
    while rig.alive("a"):
        time.sleep(0.01)
    a.stat()
    rig.tarn("upgrade", a, check=True)
    rejoin(rig)
    wrong = sum(bool(fails(a / f"sound-{number}")) for number in range(COUNT))
    rig.expect(not wrong, f"fsync failed for {wrong} files that have lost nothing")
    rig.expect(all(fails(a / f"lost-{number}") for number in range(0, COUNT, 43)), "a loss has been forgotten")
