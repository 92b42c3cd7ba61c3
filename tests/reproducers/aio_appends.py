"""A program that submits two appends to Linux's AIO together, the first of "a" and the second of "b"."""
WRITER = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
/* Its arguments are a file, whether to use vectors, and for each append a length and how much of that can be read. */
int main(int count, char **words) {
    aio_context_t context = 0;
    struct iocb blocks[2], *batch[] = {blocks, blocks + 1};
    struct iovec vectors[2];
    int file = open(words[1], O_WRONLY | O_APPEND);
    for (int n = 0; n < 2; n++) {
        long length = atol(words[3 + 2 * n]), good = atol(words[4 + 2 * n]);
        char *bytes = mmap(0, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memset(bytes, 'a' + n, length), mprotect(bytes + good, length - good, PROT_NONE);
        vectors[n] = (struct iovec){bytes, length};
        blocks[n] = (struct iocb){.aio_fildes = file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (long)bytes, .aio_nbytes = length};
        if (atoi(words[2])) blocks[n].aio_lio_opcode = IOCB_CMD_PWRITEV, blocks[n].aio_buf = (long)(vectors + n), blocks[n].aio_nbytes = 1;
    }
    syscall(SYS_io_setup, 2, &context), syscall(SYS_io_submit, context, 2, batch);
}
"""
