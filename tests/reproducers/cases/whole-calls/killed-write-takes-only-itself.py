"""However a program dies inside a large write, that call leaves nothing, and all that had been written before it stays.

The call may overwrite the program's own uncommitted bytes, append, have several buffers, be fetched by the daemon, or go through the kernel's pages. Its thread
may be killed by a signal or by another thread's `exit`. But a call that stops at a bad address returns a short count, and is kept.
"""
import subprocess
import time

from processes import is_in, threads

MIB = 1 << 20
WRITER = r"""
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>
#define MIB (1 << 20)
static int file;
static char *how, *buffer;
static void *call(void *unused) {
    struct iovec halves[] = {{buffer, MIB}, {buffer + MIB, 3 * MIB}};
    printf("%zd\n", strstr(how, "vector") ? writev(file, halves, 2) : write(file, buffer, 4 * MIB));
    return 0;
}
int main(int count, char **words) {
    how = words[3];
    file = open(words[1], (strstr(how, "fetched") ? O_RDWR | O_DSYNC : O_WRONLY) | (strstr(how, "append") ? O_APPEND : 0) | (strstr(how, "pages") ? O_DSYNC : 0));
    if (write(file, "earlier", 7) != 7 || lseek(file, 2, SEEK_SET) != 2) return 1;
    /* Only the first half of the buffer is in memory. */
    buffer = mmap(0, 4 * MIB, PROT_READ, MAP_PRIVATE, open(words[2], O_RDONLY), 0);
    madvise(buffer, 4 * MIB, MADV_RANDOM);
    for (int at = 0; at < 2 * MIB; at += 4096) if (!buffer[at]) return 1;
    if (strstr(how, "bad")) munmap(buffer + 2 * MIB + 4096, 2 * MIB - 4096);
    setbuf(stdout, 0), puts("ready"), getchar();
    pthread_t thread;
    if (strstr(how, "thread")) pthread_create(&thread, 0, call, 0); else call(0);
    if (strstr(how, "bad") && strstr(how, "thread")) pthread_join(thread, 0);
    getchar();
    exit(0);
}
"""


def run(rig):
    rig.start(latency="5")
    writer = rig.compile(WRITER, "-pthread")
    a, b = rig.mount("a"), rig.mount("b")
    rig.tarn("create", "s3://b/other", check=True)
    slow = rig.mount("slow", url="s3://b/other")
    for how in "plain", "append", "vector", "pages", "fetched", "thread", "thread exit", "bad", "bad exit", "bad thread exit":
        (slow / how).write_bytes(b"n" * 4 * MIB)
        (a / how).write_bytes(b"0123456789")
        child = subprocess.Popen([writer, a / how, slow / how, how], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert child.stdout.readline() == b"ready\n"
        if "bad" in how:
            child.stdin.write(b"\n")
            count = int(child.stdout.readline())
            assert 2 * MIB <= count < 4 * MIB
            expected = b"ea" + b"n" * count
        else:
            rig.pause("slow")
            child.stdin.write(b"\n")
            while not is_awaiting_a_page(rig.pids["a"] if how == "fetched" else child.pid):
                time.sleep(0.01)
            expected = b"0123456789earlier" if how == "append" else b"earlier789"
        child.stdin.write(b"\n") if "exit" in how else child.terminate()
        while "bad" not in how and not is_dying(child.pid):
            pass
        rig.resume("slow")
        child.wait()
        # A call that got to its end as its program died is whole.
        whole = expected + b"n" * 4 * MIB if how == "append" else b"ea" + b"n" * 4 * MIB
        for mount in a, b:
            found = (mount / how).read_bytes()
            rig.expect(found in (expected, whole), f"{how}: the file has {len(found)} bytes, which begin {found[:20]}")


def is_awaiting_a_page(process):
    return any(is_in(thread, "filemap_fault") for thread in threads(process))


def is_dying(process):
    with open(f"/proc/{process}/status") as status:
        fields = dict(line.split(":", 1) for line in status)
    return "VmSize" not in fields or int(fields["SigPnd"], 16) or int(fields["ShdPnd"], 16)
