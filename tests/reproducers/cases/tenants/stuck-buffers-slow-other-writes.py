"""While 16 programs of one user are writing from mappings of a mount that has stalled, that user's other large writes do not wait.
"""
import os
import subprocess
import time

WRITER = r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#define MIB (1 << 20)
int main(int count, char **words) {
    int file = open(words[1], O_WRONLY | O_CREAT, 0644);
    /* Only the end of the buffer is on the mount that stalls. */
    char *buffer = mmap(0, 3 * MIB, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mmap(buffer + 2 * MIB, MIB, PROT_READ, MAP_SHARED | MAP_FIXED, open(words[2], O_RDONLY), 0);
    setbuf(stdout, 0), puts("ready"), getchar();
    return write(file, buffer, 3 * MIB) < 0;
}
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    (slow / "buffer").write_bytes(b"n" * (1 << 20))
    program = rig.compile(WRITER)
    writers = [subprocess.Popen([program, a / str(number), slow / "buffer"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) for number in range(16)]
    for writer in writers:
        writer.stdout.readline()
    file = os.open(a / "plain", os.O_WRONLY | os.O_CREAT)
    rig.pause("slow")
    for writer in writers:
        writer.stdin.close()
    time.sleep(1)
    began = time.monotonic()
    os.write(file, bytes(4 << 20))
    seconds = time.monotonic() - began
    rig.resume("slow")
    rig.expect(seconds < 4, f"a write of 4 MiB from ordinary memory took {seconds:.1f} s")
