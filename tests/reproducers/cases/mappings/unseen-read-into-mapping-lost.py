"""`direct-read-into-mapping-lost`, for a read whose bytes no daemon saves. If the mapped file does not get them, its fsync fails.

The source's daemon may not trace its callers, and stands for another FUSE filesystem. A read that no drop of its own pages meets is not refused.
"""
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import subprocess
import threading

from processes import await_any_stack

PART = 1 << 20
AIO = r"""
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>
static aio_context_t context;
void begin(int fd, void *buffer, long length) {
    struct iocb call = {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = fd, .aio_buf = (long)buffer, .aio_nbytes = length}, *calls = &call;
    context = 0, syscall(SYS_io_setup, 1, &context), syscall(SYS_io_submit, context, 1, &calls);
}
long end(void) {
    struct io_event event = {0};
    syscall(SYS_io_getevents, context, 1, 1, &event, 0), syscall(SYS_io_destroy, context);
    return event.res;
}"""


def run(rig):
    rig.start(latency="5")
    a, data = rig.mount("a", "--restart"), os.urandom(PART)
    rig.tarn("create", "s3://b/other", check=True)
    b = rig.mount("b", url="s3://b/other", prefix=rig.without_tracing())
    for directory in b, rig.home:
        (directory / "source").write_bytes(data)
    uring, aio = rig.uring(), ctypes.CDLL(rig.compile(AIO, "-shared", "-fPIC"))
    # It is started first, since closing its copy of the source's descriptor would wait for that paused daemon.
    upgrader = subprocess.Popen(["sh", "-c", 'read _; "$0" upgrade "$1" >&2 && echo done', rig.binary, a], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=rig.env)
    source = os.open(b / "source", os.O_RDONLY | os.O_NONBLOCK)  # Otherwise a ring would wait for a POLL first.

    def upgrade():
        assert upgrader.communicate(b"\n")[0] == b"done\n"

    def view(pages):
        return (ctypes.c_char * PART).from_buffer(pages)

    def held_up(read):
        def during(pages, meanwhile):
            rig.pause("b")
            reader = threading.Thread(target=read, args=(pages,))
            reader.start()
            await_any_stack(os.getpid(), "fuse_direct_io")
            meanwhile()
            rig.resume("b")
            reader.join()
        return during

    def from_disk(pages, meanwhile):
        disk = os.open(rig.home / "source", os.O_RDONLY | os.O_DIRECT)
        aio.begin(disk, view(pages), PART)
        meanwhile()
        assert aio.end() == PART
        os.close(disk)

    def scene(name, during, meanwhile, may_fail=True):
        target = os.open(a / name, os.O_RDWR | os.O_CREAT)
        os.ftruncate(target, 2 * PART), os.fsync(target)
        pages = mmap.mmap(target, PART)
        during(pages, lambda: meanwhile(target, pages))
        try:
            os.fsync(target)
            rig.expect(os.pread(target, PART, 0) == data, f"{name}: the bytes that were read never reached the mapped file")
        except OSError as error:
            rig.expect(may_fail and error.errno == errno.EIO, f"{name}: the fsync failed: {error.strerror}")
        pages.close(), os.close(target)

    def map_again(target, _):
        mmap.mmap(target, PART, offset=PART)

    def unlock(target, _):
        fcntl.flock(target, fcntl.LOCK_EX)
        with contextlib.suppress(OSError):
            fcntl.flock(target, fcntl.LOCK_UN)

    def elsewhere(pages):
        pages[:] = data
        os.pread(source, PART, 0)

    by_vector = held_up(lambda pages: os.preadv(source, [pages], 0))
    scene("mapped again", by_vector, map_again)
    scene("touched", by_vector, lambda target, pages: (map_again(target, pages), pages[:]))
    scene("synced first", by_vector, lambda target, pages: (os.fsync(target), map_again(target, pages)))
    scene("upgraded", by_vector, lambda target, pages: (os.fsync(target), upgrade(), map_again(target, pages)))
    scene("unlocked", held_up(lambda pages: ctypes.CDLL(None).pread(source, view(pages), PART, ctypes.c_long(0))), unlock)
    scene("ring", held_up(lambda pages: uring(0, source, view(pages), PART, ctypes.c_long(0), 0)), map_again)
    scene("AIO", held_up(lambda pages: (aio.begin(source, view(pages), PART), aio.end())), map_again)
    scene("AIO from a disk", from_disk, map_again)
    scene("only synced", by_vector, lambda target, _: os.fsync(target), may_fail=False)
    scene("another buffer", held_up(elsewhere), map_again, may_fail=False)
    scene("ended", lambda pages, meanwhile: (os.preadv(source, [pages], 0), meanwhile()), map_again, may_fail=False)
