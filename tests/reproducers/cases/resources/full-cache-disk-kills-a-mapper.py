"""If the cache's disk is full, a program whose threads update a mapped file of 768 MiB is killed by SIGBUS, though the store and the volume are healthy.

Kind: crash-or-hang
Needs: one ordinary fault (a full cache disk)
Promise: 82, "An empty, old, full or damaged cache costs only time", as operations.md says too. Only crates/fuse/README.md admits the SIGBUS.
Cause: read, not traced. With no room on that disk, twins stay in memory, and `Twins::note_read` (fuse/src/twins.rs) refuses a page beyond 256 MiB. `fill_pages`
    (fuse/src/files/read.rs) slows each fault by only `ROOM_PATIENCE`, 0.1 s, so many threads outrun `shed_twins`. One thread, or four, did not (one run each).
Fix: share that delay among all faults, or drop and forget the pages range by range, so that a fault can wait for room without holding up the making of it.
Seen: 3 of 3 runs; the control held in 1 of 1.
"""
import os
import subprocess

from rig import sh

UPDATER = r"""
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
enum { THREADS = 32, SHARE = 24 << 20 };
void *update(void *share) {
    for (long at = 0; at < SHARE; at += 4096) ((volatile char *)share)[at]++;
    return 0;
}
int main(int count, char **words) {
    int file = open(words[1], O_RDWR);
    char *bytes = mmap(0, THREADS * SHARE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    pthread_t threads[THREADS];
    for (int n = 0; n < THREADS; n++) pthread_create(threads + n, 0, update, bytes + n * SHARE);
    for (int n = 0; n < THREADS; n++) pthread_join(threads[n], 0);
    return msync(bytes, THREADS * SHARE, MS_SYNC) || close(file);
}
"""


def run(rig):
    rig.start()
    if not os.environ.get("CONTROL"):
        (rig.home / "a.cache").mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "none", rig.home / "a.cache")
    a = rig.mount("a")
    with open(a / "file", "wb") as file:
        file.writelines(b"x" * (1 << 20) for _ in range(768))
    status = subprocess.run([rig.compile(UPDATER), a / "file"], cwd=rig.home, check=False).returncode
    rig.expect(status == 0, "the program was killed by SIGBUS" if status == -7 else f"the program ended with status {status}")
