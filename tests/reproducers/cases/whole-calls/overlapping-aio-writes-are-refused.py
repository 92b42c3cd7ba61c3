"""Two writes of over 1,016 KiB in one `io_submit` both give `EINVAL`, if they begin at one offset and differ in length. A disk takes both.

xfstests' generic/551 picks such a pair by chance. Nothing is written. With other offsets they work, which is the control.
Cause: crates/fuse/src/write_calls/intent/queued.rs cannot tell which is under way, so a kill could tear the longer.
Fix: none is known that keeps a killed one whole. See journal/what-a-queue-hides.md.
"""
import os
import subprocess

MIB = 1 << 20
WRITER = r"""
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* FILE FLAGS OFFSET: writes 2 MiB at 0 and 4 MiB at OFFSET, and prints the results. */
int main(int count, char **words) {
    aio_context_t context = 0;
    struct iocb blocks[2], *batch[] = {blocks, blocks + 1};
    struct io_event events[2];
    int file = open(words[1], atoi(words[2]), 0644);
    char *bytes = memset(valloc(4 << 20), 'a', 4 << 20);
    for (int n = 0; n < 2; n++)
        blocks[n] = (struct iocb){.aio_fildes = file, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (long)bytes,
                                  .aio_nbytes = 2 << 20 << n, .aio_offset = n * atol(words[3])};
    syscall(SYS_io_setup, 2, &context);
    if (syscall(SYS_io_submit, context, 2, batch) != 2 || syscall(SYS_io_getevents, context, 2, 2, events, 0) != 2) return 1;
    printf("%lld %lld\n", events[0].res, events[1].res);
}
"""


def run(rig):
    def results(directory, offset):
        flags = os.O_WRONLY | os.O_CREAT | os.O_DIRECT
        return sorted(map(int, subprocess.check_output([program, directory / "f", str(flags), str(offset)]).split()))

    rig.start(latency="2")
    a, program, whole = rig.mount("a"), rig.compile(WRITER), [2 * MIB, 4 * MIB]
    assert results(rig.home, 0) == whole and results(a, MIB) == whole
    found = results(a, 0)
    rig.expect(found == whole, f"writes at one offset gave {found}")
