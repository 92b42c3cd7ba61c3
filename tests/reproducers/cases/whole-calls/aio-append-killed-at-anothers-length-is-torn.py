"""Large appends of different lengths in one `io_submit` give `EINVAL` and write nothing, since a kill could tear the longer.

Those of one length work, and so do small ones, and large writes to different offsets.
"""
import os
import subprocess

KIB, MIB = 1 << 10, 1 << 20
WRITER = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
/* FILE FLAGS HAS_VECTORS LENGTH...: prints each write's result. */
int main(int count, char **words) {
    aio_context_t context = 0;
    struct iocb blocks[8], *batch[8];
    struct iovec vectors[8];
    struct io_event events[8];
    long writes = count - 4, file = open(words[1], atoi(words[2])), offset = lseek(file, 0, SEEK_END), results[8];
    for (int n = 0; n < writes; offset += vectors[n++].iov_len) {
        long length = atol(words[4 + n]);
        vectors[n] = (struct iovec){memset(valloc(length), 'a' + n, length), length};
        *(batch[n] = blocks + n) = (struct iocb){.aio_data = n, .aio_fildes = file, .aio_offset = offset, .aio_lio_opcode = IOCB_CMD_PWRITE,
                                                 .aio_buf = (long)vectors[n].iov_base, .aio_nbytes = length};
        if (atoi(words[3])) blocks[n].aio_lio_opcode = IOCB_CMD_PWRITEV, blocks[n].aio_buf = (long)(vectors + n), blocks[n].aio_nbytes = 1;
    }
    syscall(SYS_io_setup, 8, &context);
    if (syscall(SYS_io_submit, context, writes, batch) != writes || syscall(SYS_io_getevents, context, writes, writes, events, 0) != writes) return 1;
    for (int n = 0; n < writes; n++) results[events[n].data] = events[n].res;
    for (int n = 0; n < writes; n++) printf("%ld\n", results[n]);
}
"""
EINVAL = -22
# The descriptor's flag, the lengths, and whether they are refused.
SCENES = [
    (os.O_APPEND, (8 * MIB, 4 * MIB), True),
    (os.O_APPEND, (4 * MIB, 8 * MIB), True),
    (os.O_APPEND, (3 * MIB, 3 * MIB, 5 * MIB), True),
    (os.O_APPEND, (5 * MIB, MIB), True),
    (os.O_APPEND, (3 * MIB, 3 * MIB), False),
    (os.O_APPEND, (4 * KIB, 512 * KIB, 64 * KIB), False),
    (os.O_APPEND, (8 * MIB, 4 * KIB), False),
    (os.O_APPEND, (4 * KIB, 8 * MIB), False),
    (0, (8 * MIB, 4 * MIB, 4 * KIB, 2 * MIB), False),
]


def run(rig):
    rig.start(latency="5")
    a, b, program = rig.mount("a"), rig.mount("b"), rig.compile(WRITER)
    old = b"o" * 4 * KIB
    for flag, lengths, are_refused in SCENES:
        for direct in 0, os.O_DIRECT:
            for has_vectors in 0, 1:
                (a / "f").write_bytes(old)
                said = subprocess.check_output([program, a / "f", *map(str, (os.O_WRONLY | flag | direct, has_vectors, *lengths))])
                results, found = tuple(map(int, said.split())), (b / "f").read_bytes()
                rig.expect(results == ((EINVAL,) * len(lengths) if are_refused else lengths), f"writes of {lengths} gave {results}")
                written = b"".join(bytes([ord("a") + number]) * max(result, 0) for number, result in enumerate(results))
                rig.expect(found == old + written, f"writes that gave {results} left {len(found)} bytes")
