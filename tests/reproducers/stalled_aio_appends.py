"""A program submits several appends to Linux's AIO together, and is killed where one of them has stalled."""
import os
import subprocess

from processes import await_stack

MIB = 1 << 20
WRITER = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
/* FILE PAGE WHICH WHERE LENGTH...: that append has PAGE in its buffer, after so many MiB. */
int main(int count, char **words) {
    aio_context_t context = 0;
    struct iocb blocks[8], *batch[8];
    int file = open(words[1], O_WRONLY | O_APPEND | O_CREAT, 0644);
    for (int n = 0; n < count - 5; n++) {
        long length = atof(words[5 + n]) * (1 << 20);
        char *bytes = memset(mmap(0, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 'a' + n, length);
        if (n == atoi(words[3])) mmap(bytes + (atol(words[4]) << 20), 4096, PROT_READ, MAP_PRIVATE | MAP_FIXED, open(words[2], O_RDONLY), 0);
        *(batch[n] = blocks + n) = (struct iocb){.aio_fildes = file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (long)bytes, .aio_nbytes = length};
    }
    setbuf(stdout, 0), puts(""), getchar();
    syscall(SYS_io_setup, 8, &context), syscall(SYS_io_submit, context, count - 5, batch);
}
"""


def kill_stalled_append(rig, scenes):
    """Each scene has the appends' lengths in MiB, which of them stalls, and after how many MiB."""
    rig.start(latency="2")
    rig.tarn("create", "s3://b/other", check=True)
    a, b, page, program = rig.mount("a"), rig.mount("b"), rig.mount("slow", url="s3://b/other") / "page", rig.compile(WRITER)
    if os.environ.get("CONTROL"):
        a = b = rig.home
    for number, (lengths, which, where) in enumerate(scenes):
        (page := page.with_name(name := str(number))).write_bytes(b"p" * 4096)
        writer = subprocess.Popen([program, a / name, page, *map(str, (which, where, *lengths))], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        writer.stdout.readline()
        rig.pause("slow")
        writer.stdin.write(b"\n")
        await_stack(writer.pid, "filemap_fault")
        writer.kill()
        rig.resume("slow")
        writer.wait()
        found, ended = (b / name).read_bytes(), b"".join(b"abcdefgh"[n:n + 1] * int(lengths[n] * MIB) for n in range(which))
        rig.expect(found == ended, f"appends of {lengths} MiB left {len(found)} bytes, and not {len(ended)}")
