"""A zero that is stored through a mapping, over bytes that this mount has just appended, is saved, however many `stat`s and page faults race the append."""
import subprocess

SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#define MAPPED (1 << 24)
static int file;
static volatile char *pages;
static void *look(void *faults) {
    for (struct stat it;;)
        if (!fstat(file, &it) && faults && it.st_size) pages[it.st_size - 1];
}
int main(int count, char **names) {
    file = open(names[1], O_RDWR | O_CREAT, 0600);
    int appender = open(names[1], O_WRONLY | O_APPEND);
    pages = mmap(0, MAPPED, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t thread;
    for (long index = 0; index < 3; index++) pthread_create(&thread, 0, look, (void *)(index & 1));
    for (long size = 0, end = time(0) + 12; time(0) < end && size < MAPPED; size += 4) {
        char byte;
        if ((size & 4 ? pwrite(file, "xxxx", 4, size) : write(appender, "xxxx", 4)) != 4) return 1;
        pages[size + 1] = 0;
        if (pread(file, &byte, 1, size + 1) != 1) return 1;
        if (byte) return printf("the zero that was stored at %ld is lost", size + 1), 0;
    }
}
"""


def run(rig):
    rig.start(latency="0")
    lost = subprocess.run([rig.compile(SOURCE), rig.mount("a") / "file"], check=True, capture_output=True, text=True).stdout
    rig.expect(not lost, lost)
