"""A program whose threads update a mapped file of 768 MiB gets no SIGBUS, though the cache's disk is full."""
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
