"""A write that is queued, with io_uring or Linux's AIO, means what its program asked for, and its close succeeds.

With RWF_APPEND it goes behind what another mount has appended meanwhile. Without, it goes to its offset, although that is where
the kernel believes the file to end. The ring still holds the entries of earlier calls, of the other kind and to other files.
"""
import ctypes
import os

QUEUES = r"""
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
int uring(int fd, void *buffer, unsigned length, long offset, int flags) {
    static struct io_uring_params p;
    static int ring;
    static char *queues;
    static struct io_uring_sqe *calls;
    static unsigned made;
    if (!queues) {
        ring = syscall(SYS_io_uring_setup, 8, &p);
        queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
        calls = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    }
    calls[made] = (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = fd, .addr = (long)buffer, .len = length, .off = offset, .rw_flags = flags};
    ((unsigned *)(queues + p.sq_off.array))[made] = made;
    *(unsigned *)(queues + p.sq_off.tail) = ++made;
    syscall(SYS_io_uring_enter, ring, 1, made, IORING_ENTER_GETEVENTS, 0, 0);
    return ((struct io_uring_cqe *)(queues + p.cq_off.cqes))[made - 1].res;
}
int aio(int fd, void *buffer, unsigned length, long offset, int flags) {
    aio_context_t context = 0;
    struct io_event event;
    struct iocb call = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_buf = (long)buffer, .aio_nbytes = length,
                        .aio_offset = offset, .aio_rw_flags = flags}, *calls = &call;
    if (syscall(SYS_io_setup, 1, &context) || syscall(SYS_io_submit, context, 1, &calls) != 1) return -1;
    syscall(SYS_io_getevents, context, 1, 1, &event, 0);
    return event.res;
}
"""


def run(rig):
    rig.start(latency="5")
    queues = ctypes.CDLL(rig.compile(QUEUES, "-shared", "-fPIC"))
    a, b = rig.mount("a"), rig.mount("b")
    for way in "uring", "aio":
        for number, (flags, ours) in enumerate([(os.RWF_APPEND, b"ours\n"), (0, b"ours\n"), (os.RWF_APPEND, b"o" * (3 << 20))]):
            name = f"{way}-{number}"
            (a / name).write_bytes(b"first\n")
            file = os.open(b / name, os.O_WRONLY)
            with open(a / name, "ab") as log:
                log.write(b"THEIRS\n")
            count = getattr(queues, way)(file, ours, len(ours), ctypes.c_long(0 if flags else 6), flags)
            os.close(os.dup(file))
            expected = b"first\nTHEIRS\n" + ours if flags else b"first\nours\nS\n"
            found = (a / name).read_bytes()
            rig.expect(count == len(ours) and found == expected, f"{name} returned {count}, and left {len(found)} bytes, which begin {found[:30]}")
