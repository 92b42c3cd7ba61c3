"""An `fstat` succeeds if it gets no thread to wait for its file's lock, and an untraced truncation and another mount's `chmod` then come while it waits."""
import ctypes
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

libc = ctypes.CDLL(None)
# The lengths of replies.
EMPTY, ATTRIBUTES = 0, 104
SHIM = r"""
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
/* Holds the first reply of N bytes after the file hold-N appears, until held-N has gone. One with attributes must show the size 7. */
ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    if (count == 2 && (parts[1].iov_len != 104 || ((long *)parts[1].iov_base)[3] == 7) && ((int *)parts[0].iov_base)[1] == 0) {
        char hold[4096], held[4096];
        sprintf(hold, HOME "/hold-%zu", parts[1].iov_len), sprintf(held, HOME "/held-%zu", parts[1].iov_len);
        if (rename(hold, held) == 0) while (access(held, F_OK) == 0) usleep(1000);
    }
    return syscall(SYS_writev, descriptor, parts, count);
}"""


def run(rig):
    rig.start(latency="5")
    shim = rig.compile(SHIM, "-shared", "-fPIC", f'-DHOME="{rig.home}"')
    a, b = rig.mount("a", prefix=rig.without_tracing(), env={"LD_PRELOAD": str(shim)}), rig.mount("b")
    page, pool = rig.stalled_page(), ThreadPoolExecutor(8)

    def hold(length, start):
        (trigger := rig.home / f"hold-{length}").touch()
        start()
        while trigger.exists():
            time.sleep(0.001)

    def release(length):
        (rig.home / f"held-{length}").unlink()

    # These take the owner's share of the threads that wait for locks.
    names = list(map(str, range(64)))
    for name in names:
        stalled = os.open(a / name, os.O_WRONLY | os.O_CREAT)
        os.ftruncate(stalled, 1)
        threading.Thread(target=libc.write, args=[stalled, page, 1]).start()
    time.sleep(0.2)
    for name in names:
        os.chmod(b / name, 0o600)
        threading.Thread(target=libc.access, args=[bytes(a / name), os.R_OK]).start()
    time.sleep(1)
    for name in "first", "second", "third":
        (b / name).touch()
        file = os.open(a / name, os.O_WRONLY)
        # While either call is under way, the kernel discards the replies that would bring it up to date.
        hold(EMPTY, lambda: pool.submit(os.posix_fallocate, file, 0, 1))
        pool.submit(os.ftruncate, file, 7)
        os.chmod(b / name, 0o600)
        stat = pool.submit(os.fstat, file)
        time.sleep(0.1)
        hold(ATTRIBUTES, lambda: release(EMPTY))
        os.chmod(b / name, 0o640)
        pool.submit(os.open, a / name, os.O_PATH)
        time.sleep(0.1)
        release(ATTRIBUTES)
        rig.expect(not stat.exception(), f"fstat failed: {stat.exception()}")
    rig.kill("stalled")
