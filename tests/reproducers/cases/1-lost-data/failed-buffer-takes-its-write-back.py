"""A `write` that returned a short count is kept, if its buffer went bad during the call and its program then calls `exec`.

The buffer is mapped from a mount that stalls just where a piece would begin, for longer than the daemon waits for a look at it, and then dies.
"""
import subprocess
import time
from pathlib import Path

WRITER = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#define MIB (1 << 20)
int file;
void *fill(void *buffer) { return (void *)(long)printf("%zd\n", write(file, buffer, 4 * MIB)); }
int main(int count, char **words) {
    pthread_t thread;
    file = open(words[1], O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
    /* Only the first half of the buffer is in memory. */
    char *buffer = mmap(0, 4 * MIB, PROT_READ, MAP_PRIVATE, open(words[2], O_RDONLY), 0);
    madvise(buffer, 4 * MIB, MADV_RANDOM);
    for (int at = 0; at < 2 * MIB; at += 4096) if (!buffer[at]) return 1;
    setbuf(stdout, 0), puts("ready"), getchar();
    pthread_create(&thread, 0, fill, buffer), pthread_join(thread, 0), sleep(2);
    return execl("/bin/true", "true", NULL);
}
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    (slow / "buffer").write_bytes(b"n" * (4 << 20))
    writer = subprocess.Popen([rig.compile(WRITER), a / "f", slow / "buffer"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert writer.stdout.readline() == b"ready\n"
    rig.pause("slow")
    writer.stdin.write(b"\n")
    while not any("filemap_fault" in stack.read_text() for stack in Path(f"/proc/{writer.pid}/task").glob("*/stack")):
        time.sleep(0.01)
    rig.kill("slow")
    count = int(writer.stdout.readline())
    writer.wait()
    size = (a / "f").stat().st_size
    rig.expect(size == count, f"a write that returned {count} left {size} bytes")
