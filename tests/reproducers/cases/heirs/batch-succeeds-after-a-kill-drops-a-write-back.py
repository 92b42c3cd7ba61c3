"""`tarn batch` fails if stores through its program's mapping are lost as a daemon with `--restart` is killed.

It is a race, so the case tries 100 times.
"""
import os
import random
import subprocess

SIZE = 1 << 20
SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
enum { CACHESTAT = 451 };
volatile int watched, is_watching, is_unmapped;
long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}
void *strike(void *words) {
    char **word = words;
    struct { long cached, dirty, being_written, others[2]; } pages = {0};
    for (is_watching = 1; !pages.being_written && !is_unmapped;) syscall(CACHESTAT, watched, (long[2]){0}, &pages, 0);
    for (long end = now() + atoi(word[5]); now() < end;) continue;
    kill(atoi(word[3]), atoi(word[4]));
    return 0;
}
/* FILE SIZE DAEMON SIGNAL MICROSECONDS: fills FILE through a mapping, as a linker does. The daemon gets the signal so long into the write-back. */
int main(int count, char **word) {
    int file = open(word[1], O_RDWR | O_CREAT, 0644), size = atoi(word[2]);
    char *pages = ftruncate(file, size) ? MAP_FAILED : mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (pages == MAP_FAILED || close(file) || (watched = open(word[1], O_RDONLY)) < 0) return 1;
    memset(pages, 'x', size);
    pthread_t striker;
    if (pthread_create(&striker, 0, strike, word)) return 1;
    while (!is_watching) continue;
    int has_failed = munmap(pages, size);
    is_unmapped = 1;
    return pthread_join(striker, 0) || has_failed;
}"""


def run(rig, tries=100):
    rig.start(latency="2")
    program, signal = rig.compile(SOURCE), 0 if os.environ.get("CONTROL") else 9
    wrapper = os.environ.get("WRAPPER", "batch")
    for attempt in range(1, tries + 1):
        name = f"try{attempt}"  # A new mount shows it most often.
        rig.tarn("create", f"s3://b/{name}", check=True)
        mount = rig.mount(name, "--restart", url=f"s3://b/{name}")
        status = rig.tarn(wrapper, mount, "--", program, mount / "output", SIZE, rig.pids[name], signal, random.randrange(50, 400)).returncode
        # By a new program, since this one has outlived any loss.
        lost = SIZE - subprocess.run(["cat", mount / "output"], capture_output=True, check=False).stdout.count(b"x")
        if not rig.expect(status or not lost, f"at try {attempt}, tarn {wrapper} exited with 0, and {lost} of the file's {SIZE} bytes are zeros"):
            return
        rig.umount(name)
