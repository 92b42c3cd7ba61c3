"""While a file is being extended, any byte within the size that `stat` has shown can be read through a mapping, without `SIGBUS`.

A mapping goes by the kernel's own size, which `AT_STATX_DONT_SYNC` shows. So this compares the two.
"""
import subprocess

SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static int file;
static void *look(void *unused) {
    for (struct statx shown, kept;;) {
        if (statx(file, "", AT_EMPTY_PATH, STATX_SIZE, &shown)) exit(1);
        if (statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &kept)) exit(1);
        if (kept.stx_size < shown.stx_size)
            printf("stat showed %llu bytes, and the kernel then had %llu", shown.stx_size, kept.stx_size), exit(0);
    }
}
int main(int count, char **names) {
    file = open(names[1], O_RDWR | O_CREAT, 0600);
    int appender = open(names[1], O_WRONLY | O_APPEND);
    pthread_t thread;
    for (int index = 0; index < 3; index++) pthread_create(&thread, 0, look, 0);
    for (long size = 0, end = time(0) + 5; time(0) < end; size += 4)
        if ((size & 4 ? pwrite(file, "xxxx", 4, size) : write(appender, "xxxx", 4)) != 4) return 1;
}
"""


def run(rig):
    rig.start(latency="0")
    finding = subprocess.run([rig.compile(SOURCE), rig.mount("a") / "file"], check=True, capture_output=True, text=True).stdout
    rig.expect(not finding, finding)
