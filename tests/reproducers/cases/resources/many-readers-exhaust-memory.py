"""A daemon stays under 1 GiB while 9,000 threads each read 1 MiB, and the store pauses."""
import os
import subprocess
import threading
import time

READERS = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char bytes[1 << 20] __attribute__((aligned(4096)));
static pthread_barrier_t ready;
static int rounds;
void *work(void *number) {
    int file = open("big", O_RDONLY);
    pthread_barrier_wait(&ready);
    for (long at = (long)number * rounds; at < ((long)number + 1) * rounds; at++)
        if (pread(file, bytes, sizeof bytes, (at % 500 << 20) + 4096) != sizeof bytes) perror("read");
    return 0;
}
int main(int count, char **words) {
    static pthread_t threads[9000];
    pthread_attr_t small;
    count = atoi(words[1]), rounds = 9000 / count;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536), pthread_barrier_init(&ready, 0, count);
    for (long i = 0; i < count; i++) if (pthread_create(threads + i, &small, work, (void *)i)) return 2;
    for (int i = 0; i < count; i++) pthread_join(threads[i], 0);
}
"""


def run(rig):
    rig.start()
    program, a = rig.compile(READERS), rig.mount("a", "--cache-size", "100MB")
    with open(a / "big", "wb") as file:
        file.writelines(os.urandom(1 << 15).ljust(1 << 20) for _ in range(501))
    assert rig.umount("a").returncode == 0
    b = rig.mount("b", "--cache-size", "100MB")
    threads = "30" if os.environ.get("CONTROL") else "9000"  # The same reads either way.
    rig.pause("store")
    threading.Timer(3, rig.resume, ["store"]).start()
    readers, peak = subprocess.Popen(["prlimit", "--nofile=10000", program, threads], cwd=b, user=1000), 0
    while readers.poll() is None and peak < 2048:
        peak = max(peak, rig.memory_mb("b"))
        time.sleep(0.01)
    print("peak", peak)
    assert readers.poll() in (None, 0)
    rig.expect(peak < 1024, f"the daemon reached {peak:.0f} MiB")
    rig.kill("b")
