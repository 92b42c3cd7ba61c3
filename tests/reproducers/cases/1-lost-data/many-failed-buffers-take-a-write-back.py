"""A `write` that returned a short count is kept when its program calls `exec`, even if the daemon could not look at its buffer.

The buffers of one user's programs are mapped from a mount that stalls just where a piece would begin, and then dies. They are more than that user's share of the threads
that look, and each writer is a second thread, which has ended by the time of the `exec`.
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
    pthread_create(&thread, 0, fill, buffer), pthread_join(thread, 0), usleep(10000);
    return execl("/bin/true", "true", NULL);
}
"""


def run(rig):
    rig.start(latency="5")
    a = rig.mount("a")
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    (slow / "buffer").write_bytes(b"n" * (4 << 20))
    program = rig.compile(WRITER)
    paths = [a / str(number) for number in range(18)]
    writers = [subprocess.Popen([program, path, slow / "buffer"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for path in paths]
    assert all(writer.stdout.readline() == b"ready\n" for writer in writers)
    rig.pause("slow")
    for writer in writers:
        writer.stdin.write(b"\n")
    for writer in writers:
        while not any("filemap_fault" in stack.read_text() for stack in Path(f"/proc/{writer.pid}/task").glob("*/stack")):
            time.sleep(0.01)
    rig.kill("slow")
    for path, writer in zip(paths, writers):
        count = int(writer.stdout.readline())
        writer.wait()
        size = path.stat().st_size
        rig.expect(size == count, f"a write that returned {count} left {size} bytes")
