"""A large write through io_uring or Linux's AIO, on a descriptor with `O_WRONLY` and `O_SYNC` or `O_DSYNC`, returns its full count."""
import subprocess

from direct_descriptors import SOURCE as RING

AIO = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static char bytes[8 << 20];
int main(int count, char **words) {
    aio_context_t queue = 0;
    struct io_event done = {0};
    struct iocb call = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = open(words[1], O_WRONLY), .aio_buf = (long)bytes, .aio_nbytes = sizeof bytes}, *calls = &call;
    memset(bytes, 'n', sizeof bytes);
    if (syscall(SYS_io_setup, 1, &queue) || syscall(SYS_io_submit, queue, 1L, &calls) != 1) return 2;
    syscall(SYS_io_getevents, queue, 1L, 1L, &done, NULL);
    return done.res != sizeof bytes;
}
"""


def run(rig):
    rig.start(latency="5")
    a, b = rig.mount("a"), rig.mount("b")
    for queue, source in ("io_uring", RING), ("AIO", AIO):
        for flag in "O_SYNC", "O_DSYNC":
            name = f"{queue} with {flag}"
            (a / name).touch()
            writer = subprocess.run([rig.compile(source.replace("O_WRONLY", f"O_WRONLY | {flag}")), a / name, "ordinary"], check=False)
            rig.expect(writer.returncode == 0 and (b / name).read_bytes() == b"n" * (8 << 20), f"{name} wrote {(b / name).stat().st_size} bytes")
