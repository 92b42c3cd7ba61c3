"""A killed program leaves all of a large append or none, even if it had submitted it to Linux's AIO together with another of that length."""
import subprocess
import time

SIZE = 64 << 20
WRITER = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
#define SIZE (64 << 20)
int main(int count, char **words) {
    aio_context_t context = 0;
    struct iocb first = {.aio_fildes = open(words[1], O_WRONLY | O_APPEND), .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_nbytes = SIZE};
    struct iocb second = first, *blocks[] = {&first, &second};
    first.aio_buf = (long)calloc(SIZE, 1), second.aio_buf = (long)calloc(SIZE, 1);
    syscall(SYS_io_setup, 2, &context), syscall(SYS_io_submit, context, 2, blocks);
}
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    (a / "f").touch()
    writer = subprocess.Popen([rig.compile(WRITER), a / "f"])
    while (a / "f").stat().st_size == 0 and writer.poll() is None:
        time.sleep(0.001)
    writer.kill(), writer.wait()
    size = (b / "f").stat().st_size
    rig.expect(size % SIZE == 0, f"the file has {size} bytes after appends of {SIZE}")
