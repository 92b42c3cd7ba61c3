"""Programs call `exec` after a `write` whose buffer went bad half-way, because the mount that it was mapped from died."""
import subprocess

from processes import await_any_stack

THREADED_WRITER = r"""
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
    pthread_create(&thread, 0, fill, buffer), pthread_join(thread, 0), usleep(DELAY);
    return execl("/bin/true", "true", NULL);
}
"""


def threaded_writer(microseconds):
    """A program that writes from a second thread, and waits so long between that thread's end and its `exec`."""
    return f"#define DELAY {microseconds}\n{THREADED_WRITER}"


def fail_buffers(rig, source, programs):
    """Runs so many `programs` of the C `source`, and expects that each file is as long as its `write` said."""
    rig.start(latency="5")
    a = rig.mount("a")
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    (slow / "buffer").write_bytes(b"n" * (4 << 20))
    program = rig.compile(source)
    paths = [a / str(number) for number in range(programs)]
    writers = [subprocess.Popen([program, path, slow / "buffer"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for path in paths]
    assert all(writer.stdout.readline() == b"ready\n" for writer in writers)
    rig.pause("slow")
    for writer in writers:
        writer.stdin.write(b"\n")
    for writer in writers:
        await_any_stack(writer.pid, "filemap_fault")
    rig.kill("slow")
    for path, writer in zip(paths, writers):
        count = int(writer.stdout.readline())
        writer.wait()
        size = path.stat().st_size
        rig.expect(size == count, f"a write that returned {count} left {size} bytes")
