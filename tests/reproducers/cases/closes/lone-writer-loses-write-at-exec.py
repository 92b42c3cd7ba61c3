"""A program with one thread keeps a `write` that returned a short count when it calls `exec`, even if the daemon could not look at its buffer.

The buffers of one user's programs are mapped from a mount that stalls just where a piece would begin, and then dies. They are more than that user's share of the threads that look.
"""
from failed_buffers import fail_buffers

WRITER = r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#define MIB (1 << 20)
int main(int count, char **words) {
    int file = open(words[1], O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
    /* Only the first half of the buffer is in memory. */
    char *buffer = mmap(0, 4 * MIB, PROT_READ, MAP_PRIVATE, open(words[2], O_RDONLY), 0);
    madvise(buffer, 4 * MIB, MADV_RANDOM);
    for (int at = 0; at < 2 * MIB; at += 4096) if (!buffer[at]) return 1;
    setbuf(stdout, 0), puts("ready"), getchar();
    printf("%zd\n", write(file, buffer, 4 * MIB));
    return execl("/bin/true", "true", NULL);
}
"""


def run(rig):
    fail_buffers(rig, WRITER, programs=18)
