"""A program with threads is killed inside a large write, while its buffer is slow to be paged in. Its file is closed only once its threads are gone. The call leaves nothing."""
import subprocess
import time

from processes import await_any_stack

MIB = 1 << 20
WRITER = r"""
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#define MIB (1 << 20)
static int file;
static char *buffer, stack[1 << 16];
static void *call(void *unused) { return (void *)write(file, buffer, 4 * MIB); }
static int keep_files(void *unused) { return read(0, stack, 1); }
int main(int count, char **words) {
    file = open(words[1], O_WRONLY);
    /* Only the first half of the buffer is in memory. */
    buffer = mmap(0, 4 * MIB, PROT_READ, MAP_PRIVATE, open(words[2], O_RDONLY), 0);
    madvise(buffer, 4 * MIB, MADV_RANDOM);
    for (int at = 0; at < 2 * MIB; at += 4096) if (!buffer[at]) return 1;
    setbuf(stdout, 0), puts("ready"), getchar();
    clone(keep_files, stack + sizeof stack, CLONE_FILES | SIGCHLD, 0);
    pthread_t thread;
    pthread_create(&thread, 0, call, 0);
    pause();
}
"""


def run(rig):
    rig.start(latency="5")
    writer = rig.compile(WRITER)
    a = rig.mount("a")
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    (slow / "buffer").write_bytes(b"n" * 4 * MIB)
    (a / "file").write_bytes(b"old")
    child = subprocess.Popen([writer, a / "file", slow / "buffer"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert child.stdout.readline() == b"ready\n"
    rig.pause("slow")
    child.stdin.write(b"\n")
    await_any_stack(child.pid, "filemap_fault")
    child.kill(), child.wait()
    child.stdin.close()
    time.sleep(0.1)
    rig.resume("slow")
    child.stdout.read()
    (a / "file").open("ab").close()
    found = (a / "file").read_bytes()
    rig.expect(found == b"old", f"the file has {len(found)} bytes")
