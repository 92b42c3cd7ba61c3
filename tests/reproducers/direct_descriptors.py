"""A program that opens, writes and closes a file through io_uring: FILE ordinary|direct."""

SOURCE = r"""
#include <fcntl.h>
#include <linux/io_uring.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static struct io_uring_params p;
static char *queues, bytes[8 << 20];
static struct io_uring_sqe *calls;
static int ring, made;

static int call(struct io_uring_sqe it) {
    calls[made] = it;
    ((unsigned *)(queues + p.sq_off.array))[made] = made;
    *(unsigned *)(queues + p.sq_off.tail) = made + 1;
    syscall(SYS_io_uring_enter, ring, 1, made + 1, IORING_ENTER_GETEVENTS, 0, 0);
    return ((struct io_uring_cqe *)(queues + p.cq_off.cqes))[made++].res;
}

int main(int count, char **words) {
    int is_direct = !strcmp(words[2], "direct"), none = -1;
    ring = syscall(SYS_io_uring_setup, 4, &p);
    queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    calls = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES, &none, 1);
    memset(bytes, 'n', sizeof bytes);
    int fd = call((struct io_uring_sqe){.opcode = IORING_OP_OPENAT, .fd = AT_FDCWD, .addr = (long)words[1], .open_flags = O_WRONLY, .file_index = is_direct});
    int written = call((struct io_uring_sqe){.opcode = IORING_OP_WRITE, .flags = is_direct ? IOSQE_FIXED_FILE : 0, .fd = fd, .addr = (long)bytes, .len = sizeof bytes});
    return written != sizeof bytes || call((struct io_uring_sqe){.opcode = IORING_OP_CLOSE, .fd = fd, .file_index = is_direct});
}
"""
