"""A program that is killed inside one large write leaves all of it or none, if the call is a 32-bit program's or was submitted with Linux's AIO.

The same call is kept whole if it has ended before the kill.
"""
import platform
import subprocess
import time

SIZE = 128 << 20
WRITER = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#define SIZE (128 << 20)
int main(int count, char **words) {
    int file = open(words[1], O_WRONLY), is_vector = *words[3] == 'v';
    char *bytes = mmap((void *)(1 << 30), SIZE + 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    memset(bytes, 'n', SIZE);
    if (*words[2] == 'a') {
        aio_context_t context = 0;
        struct iovec halves[] = {{bytes, SIZE / 2}, {bytes, SIZE / 2}};
        struct iocb block = {.aio_fildes = file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (long)bytes, .aio_nbytes = SIZE}, *blocks = &block;
        if (is_vector) block.aio_lio_opcode = IOCB_CMD_PWRITEV, block.aio_buf = (long)halves, block.aio_nbytes = 2;
        syscall(SYS_io_setup, 1, &context), syscall(SYS_io_submit, context, 1, &blocks);
    } else {
#ifdef __x86_64__
        unsigned *halves = (unsigned *)(bytes + SIZE);
        halves[0] = halves[2] = (long)bytes, halves[1] = halves[3] = SIZE / 2;
        long number = is_vector ? 146 : 4;
        asm volatile("int $0x80" : "+a"(number) : "b"(file), "c"(is_vector ? (char *)halves : bytes), "d"(is_vector ? 2 : SIZE) : "memory");
#endif
    }
    puts("written"), fflush(stdout), pause();
}
"""


def run(rig):
    rig.start(latency="5")
    a, b, program = rig.mount("a"), rig.mount("b"), rig.compile(WRITER)
    for way in ["aio"] + ["32-bit"] * (platform.machine() == "x86_64"):
        for buffers in "one", "vector":
            for waits in False, True:
                (a / "f").write_bytes(b"")
                writer = subprocess.Popen([program, a / "f", way, buffers], stdout=subprocess.PIPE)
                while (a / "f").stat().st_size == 0 and writer.poll() is None:
                    time.sleep(0.001)
                if writer.returncode:
                    assert way == "32-bit"  # This kernel runs no such programs.
                    continue
                if waits:
                    writer.stdout.readline()
                writer.kill(), writer.wait()
                size = (b / "f").stat().st_size
                rig.expect(size == SIZE or size == 0 and not waits, f"{way}, {buffers}: the file has {size} bytes of a write of {SIZE}")
