"""On a volume with a quota, a file that has no name is committed while it is being opened again for writing. The mount goes on answering."""
import os
import threading
import time

SECONDS, PATIENCE = 4, 20


def run(rig):
    rig.start("--quota", "1GB", latency="0")
    a = rig.mount("a", "--async-close")
    file = os.open(a / "file", os.O_RDWR | os.O_CREAT)
    os.unlink(a / "file")
    deadline = time.monotonic() + SECONDS

    def commit():
        while time.monotonic() < deadline:
            # Many stretches make a commit take longer.
            for offset in range(0, 40, 2):
                os.pwrite(file, b"x", offset)
            os.close(os.dup(file))

    def reopen():
        while time.monotonic() < deadline:
            os.close(os.open(f"/proc/self/fd/{file}", os.O_WRONLY))

    threads = [threading.Thread(target=work, daemon=True) for work in (commit, reopen, reopen, reopen)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(deadline + PATIENCE - time.monotonic())
    rig.expect(not any(thread.is_alive() for thread in threads), "the mount has stopped answering")
