"""A program under `tarn batch` fills its output through a mapping, and the daemon, which has `--restart`, is killed as that is unmapped. The batch exits with 0, and a megabyte of the file is zeros.

Kind: lost-data
Needs: one ordinary fault (a kill within a few hundred microseconds of a write-back's start; 3 of 738 kills at random times under load hit it)
Promise: 60, "`tarn batch` gives its command's status only when all its changes are durable", 61, 31, 158 and 159.
Cause: inferred, not traced. A daemon that is killed inside its `read` of /dev/fuse fails the kernel's copy, and the kernel then ends that WRITE with an error
    and never sends it again. The heir logs no loss, and yet a later fsync gives EIO, so the error is the kernel's. Nothing was staged, so
    `OpenFiles::inherit` (fs/src/open/succession.rs) fails no handle, and `Batches::require_no_loss` passes. Later write-backs of the same mapping are committed.
Fix: none tried. After a kill, have the heir ask the kernel for the write-back error of each file that could have had dirty pages, or else fail the batches that answer
    for such handles. The copy may be unable to fail if the readers' buffers are always resident.
Seen: it is a race, and the case tries 100 times. 3 of 3 runs side by side; the control held in 1 of 1. With `WRAPPER=run`, `tarn run` held in 100 tries.
"""
import contextlib
import os
import random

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


def run(rig):
    rig.start(latency="2")
    program, signal = rig.compile(SOURCE), 0 if os.environ.get("CONTROL") else 9
    wrapper = os.environ.get("WRAPPER", "batch")
    for attempt in range(1, 101):
        name = f"try{attempt}"  # A new mount shows it most often.
        rig.tarn("create", f"s3://b/{name}", check=True)
        mount = rig.mount(name, "--restart", url=f"s3://b/{name}")
        status = rig.tarn(wrapper, mount, "--", program, mount / "output", SIZE, rig.pids[name], signal, random.randrange(50, 400)).returncode
        descriptor = os.open(mount / "output", os.O_RDONLY)
        lost = SIZE - os.read(descriptor, SIZE).count(b"x")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        if not rig.expect(status or not lost, f"at try {attempt}, tarn {wrapper} exited with 0, and {lost} of the file's {SIZE} bytes are zeros"):
            return
        rig.umount(name)
