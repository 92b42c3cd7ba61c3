"""With no disk cache, threads that store all over a mapped file of 384 MiB get no SIGBUS, and every store is saved."""
import subprocess

MIB = 1 << 20
UPDATER = r"""
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
enum { THREADS = 384, SHARE = 1 << 20 };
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
TIMEOUT = 300


def run(rig):
    rig.start(latency="0")
    a = rig.mount("a", "--cache-size", "0")
    with open(a / "file", "wb") as file:
        file.writelines(b"x" * MIB for _ in range(384))
    status = subprocess.run([rig.compile(UPDATER), a / "file"], cwd=rig.home, check=False).returncode
    if rig.expect(status == 0, f"the program ended with status {status}"):
        with open(a / "file", "rb") as file:
            rig.expect(all(file.read(MIB) == (b"y" + b"x" * 4095) * 256 for _ in range(384)), "some stores are missing")
