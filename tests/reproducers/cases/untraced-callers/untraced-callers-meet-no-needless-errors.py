"""A daemon that may not trace its callers cannot see what a call means, but fails none where nothing could be lost.

Synchronous writes that follow each other succeed, from several threads too. A descriptor that has been told of a file's growth can overwrite
its old end, and truncate it there. And a failed asynchronous write cuts nothing off, although the kernel then asks for what looks like an `ftruncate`.
"""
import ctypes
import os
from concurrent.futures import ThreadPoolExecutor

FAULTY = r"""
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Writes from a bad address with Linux's AIO. */
int fail(int fd) {
    aio_context_t context = 0;
    struct io_event event;
    struct iocb call = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_buf = 4096, .aio_nbytes = 4096}, *calls = &call;
    if (syscall(SYS_io_setup, 1, &context) || syscall(SYS_io_submit, context, 1, &calls) != 1) return 0;
    syscall(SYS_io_getevents, context, 1, 1, &event, 0);
    return event.res;
}
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    untraced = rig.mount("untraced", prefix=rig.without_tracing())

    # Python would repeat a call that fails with EINTR.
    write = ctypes.CDLL(None).write
    for access in os.O_WRONLY | os.O_APPEND, os.O_RDWR:
        file = os.open(untraced / f"log-{access}", access | os.O_CREAT | os.O_DSYNC)
        counts = [write(file, b"x" * 8192, 8192) for _ in range(20)]
        rig.expect(counts == [8192] * 20, f"synchronous writes returned {counts}")
        with ThreadPoolExecutor(4) as threads:
            counts = list(threads.map(lambda _: write(file, b"x" * 8192, 8192), range(20)))
        rig.expect(counts == [8192] * 20, f"synchronous writes of several threads returned {counts}")

    for name, change, expected in [
        ("overwritten", lambda file: os.pwrite(file, b"SECOND", 6), b"first\nSECOND\n"),
        ("truncated", lambda file: os.ftruncate(file, 6), b"first\n"),
    ]:
        (a / name).write_bytes(b"first\n")
        file = os.open(untraced / name, os.O_RDWR)
        with open(a / name, "ab") as other:
            other.write(b"second\n")
        os.fstat(file), change(file), os.close(file)
        rig.expect((a / name).read_bytes() == expected, f"the file that was {name} holds {(a / name).read_bytes()}")

    # These have not been told, and may have to try again, which Python does.
    for flags, expected in (os.RWF_APPEND, b"first\nsecond\nours\n"), (0, b"first\nours\nd\n"):
        (a / "stale").write_bytes(b"first\n")
        file = os.open(untraced / "stale", os.O_WRONLY)
        with open(a / "stale", "ab") as other:
            other.write(b"second\n")
        os.pwritev(file, [b"ours\n"], 6, flags), os.close(file)
        rig.expect((a / "stale").read_bytes() == expected, f"a write with flags {flags} left {(a / 'stale').read_bytes()}")

    (a / "failed").write_bytes(b"first\n")
    file = os.open(untraced / "failed", os.O_WRONLY | os.O_APPEND | os.O_DIRECT)
    with open(a / "failed", "ab") as other:
        other.write(b"second\n")
    assert ctypes.CDLL(rig.compile(FAULTY, "-shared", "-fPIC")).fail(file) < 0
    os.close(file)
    rig.expect((a / "failed").read_bytes() == b"first\nsecond\n", "a failed write cut off another mount's append")
