"""A `write` that stops at its program's limit on a file's size keeps the bytes that it has counted.

The program writes the same buffer again and is killed by SIGXFSZ, in a call that looks just like the first. Or its thread ends, and then
the program, with the file still open.
"""
import subprocess

LIMITED = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
int file;
void *fill(void *again) {
    char *bytes = memset(aligned_alloc(4096, 4 << 20), 'x', 4 << 20);
    while (syscall(SYS_write, (long)file, bytes, 4L << 20, 0L, 0L, 0L) > 0 && again) {}
    return 0;
}
int main(int count, char **words) {
    pthread_t thread;
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){2 << 20, 2 << 20});
    file = open(words[1], O_WRONLY | O_CREAT, 0644);
    if (count > 2) fill(words);
    pthread_create(&thread, 0, fill, 0);
    pthread_join(thread, 0);
    usleep(100000);
}
"""


def run(rig):
    rig.start(latency="5")
    a, program = rig.mount("a"), rig.compile(LIMITED)
    for name, words in ("repeated", ["again"]), ("left-open", []):
        subprocess.run([program, a / name, *words])
        size = (a / name).stat().st_size
        rig.expect(size == 2 << 20, f"a write that returned 2 MiB and was {name} left {size} bytes")
